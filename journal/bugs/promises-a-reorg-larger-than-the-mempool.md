# A reorg loses the transfers that the mempool has no room for (open)

**How it showed.** Found by the tester of the fixes to the mempool, on real processes. Four nodes were cut in two across the handoff, with 240,000 transfers on each side. 18,585 that had been `included` were never included again. With 150,000 none was lost.
Finality once took 120 s to return, and in that run one engine rolled back nine times. Neither has been explained.

**Cause.** `takeBack` drops the orphans that do not fit in `pool_transfers`, and the journal's next rewrite forgets them.

**Fix.** None yet. The rest should wait on disk, and enter as the mempool drains.

**Test.** `TestKnownIssueAReorgLosesTheOrphansThatThePoolHasNoRoomFor` in `mempool`.

**Cost.** None.

**Tried against it.** Nothing has been built. To keep them in memory would leave the mempool without a bound.
