# Old chain data and a slow clock got an honest validator slashed

**How it showed.** Two of four nodes started on a backup of their chain data, with clocks as old as the backup, and signed second blocks in 35 turns. Replayed votes led a wiped node with a slow clock to finalize against its notarize.

**Cause.** The only record that a start read lay in the store, and went with it. To a slow clock the old slots were fresh.

**Fix.** The signing record [outlives the chain data](clocks-K14-a-wipe-in-a-stall.md). Its certificate shows that the clock is behind. Turns that finality has passed stay barred, as one range.

**Test.** `TestProcessesOnOldDisksAndOneSlowClockSignNoSecondBlock`, `TestOldDisksOnOneSlowClockDoNotCostASecondBlock` and `TestReplayedVotesDoNotLeadASlowClockToFinalizeAgainstItsNotarize`.

**Cost.** That of the record.

**Tried against it.** With no record, or an old one, it stays. The README's known issues say so.
