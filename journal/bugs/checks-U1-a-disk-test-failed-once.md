# A disk test failed once in CI, and its cause had only been inferred

**How it showed.** One failure, before each life in the disk tests had a clock of its own.

**Cause.** A life that had been ended ran on, and moved the clock that it shared with the next. Two such steps end the next life's lease, and it then says `syncing`, rightly. It is the test's fault.

**Fix.** It was already made: `Network.WithOwnClock`.

**Test.** `TestOneFailedOperationOfTheDiskLosesNothingFinal`.

**Cost.** None.

**Tried against it.** With the shared clock put back, 15 runs of the disk tests on a loaded machine passed, so chance did not show it again. With two late steps of that clock forced, the test failed at once, on a lapsed lease. So the cause is possible, and nothing points at the node. That it was the cause of the one failure is still inferred.
