# A reorg lost the transfers that the mempool had no room for

**How it showed.** Found by the tester of the fixes to the mempool, on real processes. Four nodes were cut in two across the handoff, with 240,000 transfers on each side. 18,585 that had been `included` were never included again. With 150,000 none was lost.
Finality once took 120 s to return, and in that run one engine rolled back nine times. The rollbacks were [abandoned builds](review-pool-abandoned-builds-undo-the-chain.md). The wait before the first has not been explained.

**Cause.** `takeBack` dropped the orphans that did not fit in `pool_transfers`, and the journal's next rewrite forgot them. One that did fit could lose its place to the next, or to a newcomer.

**Fix.** Every orphan is written to a file beside the journal before its block is dropped, and stays there until the chain includes it or it expires. Each second the mempool reads up to a block's worth, in rotation,
and lets in those that it has room for. In a full mempool one displaces only a payer who lacks the money, since it may be what funds them all.

**Test.** `TestOrphansThatThePoolHasNoRoomForEnterAsItDrains`, `TestAPoolFullOfOrphansThatCannotPayLetsInThoseThatCan` and `TestAPowerCutAtAnyStepOfAReviewLosesNoOrphan`, in `mempool`.
`TestOrphansOnDiskDisplaceNobodyWhoCanPayAndGoOnceTheyExpire` guards what the fix could have opened.

**Cost.** A commit that drops transfers waits for two syncs, where it was one. An orphan takes about 190 bytes of disk each time that it is undone, for an hour at most, and a look-up in the chain at each reading: up to some 16,000 a second.
One that waits only on disk is `unknown_transfer` to a `GET` by id. It expires there if the mempool stays full of payers who have the money, and its expiry is then not remembered.

**Tried against it.** The tester's script, on real processes. With 30,000 on each side and a mempool of 5,000, 22,922 were lost before the fix, and none after it. Nor was any when all engines were also killed in the rollback.
At the defaults, with 240,000 on each side, all 480,000 were final 186 s after the heal. Finality took 103 s to return, which is still a known issue.
