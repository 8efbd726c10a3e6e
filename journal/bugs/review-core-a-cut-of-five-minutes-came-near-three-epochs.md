# A busy cut of five minutes could take over three epochs to fetch (partly open)

**How it showed.** Found by the tester of [the fix to fetches by hash](review-core-fetches-by-hash-starve-the-catch-up.md), who saw that two of its tests allowed about 200 s where the promise is 96 s.
Four nodes fetch the fillers of a cut of five minutes from one. By ranges alone that took 62 to 102 s, and on whole nodes up to 81 s.

**Cause.** Four even shares of the server's cap need two minutes, and only answers by hash could pass it. Also, a server with all its places taken resets an answer to make room for an asker that has fewer.
That ended the asker's whole pursuit, dropped its other ranges, and rested the only peer that had the chain.

**Fix.** A range above the server's finalized block is urgent, as an answer by hash is, and draws on the same allowance. An answer that the server cuts off is asked for again, like one that it is too busy for.

**Test.** `TestRangesAloneCloseTheGapOfABusyCut` and `TestFinalityResumesAfterACutInWhichPaymentsWentOn`, which now allow 96 s. Before the fix they seldom took longer, if ever, so they do not show it surely.
`TestAnAnswerThatLosesItsPlaceIsAskedForAgainLikeABusyOne` and `TestOnlyRangesThatAreNotYetFinalPassTheServersCap` do. Longer cuts are still `TestKnownIssueTheFillersOfABusyCutTakeOverThreeEpochsToFetch`.

**Cost.** After a cut a server sends each peer's subnet up to 8 MB at once, which its votes may wait behind. A peer could always draw as much by hash.
The askers now share a server evenly, where one used to gain by the others' failures. So if they have no chain of their own, and can serve each other, the first is level later after a long cut: see the last two rows.

**Tried against it.** On real processes, once, the tester's cut of 300 s was final in 8 s. Full fillers on a narrow line were not tried. The table is of four nodes at one server, in virtual time.

| Case | Before | After |
|---|---|---|
| Whole nodes, a cut of 5 minutes | 18 to 81 s | 1 to 32 s, in 28 runs |
| Whole nodes, 8 minutes | 102 to 131 s | 38 to 94 s |
| Catch-up alone, 5 minutes, only ranges | 62 to 102 s | 28 to 30 s |
| The same, with gossip | 38 to 52 s | 22 to 30 s |
| With gossip, 8 minutes | 66 to 86 s | 94 to 102 s |
| With gossip, 20 minutes | 168 to 244 s | 252 to 274 s |
