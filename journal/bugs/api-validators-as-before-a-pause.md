# After a pause, the validators were listed for 10 s as they had been before it

**How it showed.** Found by the tester of [the fix for a start](api-validators-as-of-the-start.md), on real processes, in 9 of 48 pauses.

**Cause.** The report to the engine could be made before the driver had woken, from a view that still said that it was at the head.

**Fix.** A view carries the end of its lease, and the report says `syncing` after that.

**Test.** An assertion in `TestAPauseIsNoticedByTheMonotonicClock` in `driver`. It covers the view, and not the report, whose race only the tester's script plays.

**Cost.** None.

**Tried against it.** A new tester's run of that script gave no stale list in 96 pauses, and 20,000 calls to a sound node never met `syncing`. A report that is made just before a pause and sent after it could still be served until the next; that was not seen.
