# An ordinary move of a key halted the chain

**How it showed.** Of four equal validators, one key was exported, and the chain went on without it. Ten seconds later it was imported into one of the other three nodes.
Finality did not return. Before [the fix for exports](review-keys-an-export-imported-again.md) it did.

**Cause.** A new key restarts its node, which stalls a chain that needs that node. The export was then over two rounds old, so the key had to sit the round out.
But a node's keys all signed alike, so the key that had its record sat out too.

**Fix.** Only the keys whose past is unknown sit out. The core names them in each vote, and the record does not cover them until they have signed.

**Test.** `TestAKeyMovesToANodeThatTheQuorumNeedsWithoutAnOperatorsWord` on whole nodes, `TestAKeyWithNoRecordSitsOutAStalledRoundAlone` and `TestARecordDoesNotCoverAKeyThatSatItsVoteOut`.

**Cost.** While a key sits out, the node adds up its other keys anew for each vote.

**Tried against it.** `modelcheck` and `simulate --runs 200`. The simulator plays the move at 40 seeds, in `TestAKeyThatMovesInBesideAnotherEndsTheStallThatThisMakes`.
Where finality needs the key that sits out, `validator adopt` still ends the stall:
`TestAKeyThatSatOutBesideAnotherVotesOnceItIsAdopted`.
A second reader found that [a group aggregator did not count the adopted key](review-keys-an-adopted-key-was-not-counted.md).
That reader also made the driver, and then the collector, ignore the keys that sit out. Tests on whole nodes failed each time.
