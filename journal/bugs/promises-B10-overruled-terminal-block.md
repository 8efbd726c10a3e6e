# A node that missed a postponement served its dead terminal block when the real handoff came

**How it showed.** For some tens of milliseconds it served a head that was 42 blocks old.

**Cause.** The overruling raised its threshold, so the block was no longer terminal, and the old lease still ran.

**Fix.** A node is syncing while its head has less work than the overruling's block.

**Test.** `TestANodeDoesNotServeItsOwnTerminalBlockOnceALaterOneOverrulesIt` in `chain`. Unlike the first case, it depends on no race.

**Cost.** None.

**Tried against it.** The outside check's own reproduction.
