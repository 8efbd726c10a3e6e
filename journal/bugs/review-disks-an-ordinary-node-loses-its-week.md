# An ordinary node lost its week of history after a few hours away

**How it showed.** Found by the tester of the operator's tools, on real processes. A backup that was 12,000 blocks old, or 2.5 hours, was restored beside peers that held the whole gap. The node took a snapshot at once, and had no receipts, feeds or statements for the week. The runbook said that such a backup was good for a week.

**Cause.** [Only a history of over eight days](review-disks-a-long-history-is-lost-after-hours-away.md) was weighed against a snapshot, and a node with the default settings never has one.

**Fix.** Six hours are enough.

**Test.** `TestAnOrdinaryNodeKeepsItsDaysOfHistoryAfterSomeHoursAway`, on whole engines in virtual time.

**Cost.** Nearly every node now returns by replaying up to a week of blocks, where it took a snapshot. By arithmetic from 500 blocks in 2.8 s, that is over an hour for six days, and more on a small machine or a narrow line. If its peers have pruned the gap it waits 45 s for one that has not. `snapshot_beyond` brings the old choice back.

**Tried against it.** The tester of this fix found that the wait, which was five minutes at first, kept returning and even new nodes `syncing` for 320 s where they had taken 9. That broke P68.
It is now 45 s for a history of under eight days (`TestAnOrdinaryHistoryWaitsUnderThreeEpochsForAPeerThatHoldsTheGap`). With eight nodes on two busy cores the same script then took 78 s for the new node and 109 s for the returning one, against 60 s and 80 s before either fix.
