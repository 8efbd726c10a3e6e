# A restart made old transfers expire again, and so forgot newer expiries

**How it showed.** Found by a tester of [an earlier fix](mempool-an-expiry-is-forgotten-at-a-restart.md), on real processes. 19,000 transfers expired in the pool, and 109,000 more came too late.
After a restart about 3,100 of the last 65,536 said `unknown_transfer`. A test showed the same of orphans that had expired by the time of their reorg.

**Cause.** The journal had both the transfer and its expiry. A start put the transfer back in the pool, where it expired again as the newest. The expiry of an orphan was not journaled at all.

**Fix.** A transfer that has lapsed by the clock stays out if its expiry is the journal's last word on it. Orphans' expiries are journaled too.
A rewrite puts the expiries first, so that they do not end a transfer that was taken again after the clock and the head had gone back.

**Test.** `TestARestartDoesNotPutOldExpiriesBeforeNewerOnes` in `mempool`. `TestATransferThatIsTakenAgainAfterItsExpiryOutlivesARestartWithAFastClock` guards the order of a rewrite.

**Cost.** 40 bytes of journal for each expired orphan, and a set of the journal's expiries in memory during a start.

**Tried against it.** Only those tests. The case was not run again on real processes.
