# Just after a start, the suggested fee was turned away

**How it showed.** An engine restarted with a backlog of 60,000 and suggested the minimum. A transfer that paid it was `busy`.

**Cause.** The suggestion was first worked out a second after the start.

**Fix.** It is worked out as soon as the journal has been read.

**Test.** `TestTheSuggestedFeeIsTakenJustAfterARestartInABacklog` in `mempool`.

**Cost.** None.

**Tried against it.** The older tests of fees and pacing.
A second reader read the fix and found no fault, and saw its test fail without it.
