# A snapshot gave back only 100,000 orphans, whatever room the mempool had

**How it showed.** Found by a developer, by reading. A node that leaves a busy fork by installing a snapshot lost every transfer under the newest 100,000, even if those had all expired (P23).
It was not seen on real processes.

**Cause.** The bound on what was read back was fixed at half of a default mempool, and counted expired transfers.

**Fix.** At first the bound became `engine.pool_transfers`, and the rest were still lost. Now there is none: all the fork's blocks that could hold a live transfer go, a few at a time, to
[the mempool's files of orphans](promises-a-reorg-larger-than-the-mempool.md). Those that the new chain has are dropped from there, and from the mempool, once the backfill shows that.

**Test.** `TestASnapshotGivesBackEveryLiveOrphan` in `chain`, and a case of `TestOrphansThatThePoolHasNoRoomForEnterAsItDrains` in `mempool`.

**Cost.** Such an install may hold some 60 MB of orphans for a moment, where it was 30. It may read an hour of the fork's blocks, and write their live transfers: 680 MB at the peak, if all live for an hour.

**Tried against it.** Only those tests.
