# Forks could push out a chain that was half fetched

**How it showed.** Found by a reviewer of catch-up, with a real syncer and driver in virtual time. After a cut a node had fetched some 150 of the other side's 230 blocks when that fetch was cut short.
Two peers then had it store 70 forks each, all signed for one slot, and it deleted the 150. In one run it still lacked the chain after five minutes. Nothing can be final until one side has the other's chain.

**Cause.** A node keeps 64 forks and drops the oldest. Until the other chain beats the head it is only a fork, and a slow fetch gives way to other peers' claims after 45 s.

**Fix.** The last block that each peer has sent of the chain that it claims is kept, while that peer stays. Others' answers do not count, and its answers in another's pursuit only move that up.

**Test.** `TestForksDoNotPushOutAChainThatIsHalfFetched` (slow), `TestABlockThatCatchUpHasGotToStaysUntilItNamesOthers` and `TestWhatAPeerSendsInAnothersPursuitMovesItsReachedBlockOnlyUp`.

**Cost.** One more fork can be kept for each peer, which at the default is 32 beside the 64. A restart forgets which they were, as does the loss of that peer.

**Tried against it.** Only the tests, in which the chain now comes in about 90 s. The slow test then failed in one run of eight, having lost the last few blocks.
The honest peer had sent those in another's pursuit, which did not count at first. Since it does, 60 runs of 60 have passed. A tester's long cuts on real processes found [another cause](review-core-fetches-by-hash-starve-the-catch-up.md) of the same halt.
