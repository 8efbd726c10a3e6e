# A snapshot gave back only 100,000 orphans, whatever room the mempool had

**How it showed.** Found by a developer, by reading. A node that leaves a busy fork by installing a snapshot lost every transfer under the newest 100,000, even if those had all expired (P23).
It was not seen on real processes.

**Cause.** The bound on what was read back was fixed at half of a default mempool, and counted expired transfers.

**Fix.** The bound is `engine.pool_transfers`, and expired transfers make way for live ones. What does not fit then is still lost, and is a known issue: the node cannot tell which orphans
the new chain has until it has backfilled, and by then the old blocks are gone.

**Test.** `TestASnapshotGivesBackEveryLiveOrphanThatThePoolHasRoomFor`, and `TestKnownIssueASnapshotGivesBackNoMoreOrphansThanThePoolHolds`.

**Cost.** Such an install may hold some 60 MB of orphans for a moment, where it was 30, and may read an hour of the fork's blocks.

**Tried against it.** Only those tests.
