# A quorum waits for the last copy of a block (open)

**How it showed.** A review played stalls with second faults drawn at random. In one, two validators of three notarized a block as the third was cut off.
One of the two then lost `consensus/`, and the other went off. Two thirds of the stake were online and connected, and said `syncing` until the last node came back, 110 s later.

**Cause.** The signing record keeps the highest certificate, but no blocks. The node that lost its store shows that certificate, and both nodes then wait for a block that neither has.
A block is synced by the quorum that notarizes it. Any other quorum shares a third of the stake with that one, so this takes a third that has lost its chain data, and the rest of that quorum off.

**Fix.** None was built. The missing block may be final, as it is in the test, and the node that is off may have given receipts for it. To go on without it would finalize a second chain.
To keep blocks in the signing record would mend the test's case, but only as a second copy on the same machine, of every block that a sleeper may lack. [security.md](../../docs/security.md) now names the condition.

**Test.** `TestKnownIssueAQuorumWaitsForTheLastCopyOfABlock`, beside `TestTwoThirdsFinalizeOnceOneOfThemHasShownTheOtherWhatItMissed`. Both also require that the finalized answers of the node that lost its stores never go back, and that finality returns with the last node.

**Cost.** None.

**Tried against it.** With only `engine/` lost, the two finalize. With only `consensus/` lost, they wait as they do with both.
A second reader, by reading only, found that the argument holds for any block that may be final. It does not cover one for which the two could show that neither had voted to finalize. To skip that would take a new voting rule.
