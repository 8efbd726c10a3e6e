# A proved statement that ended before the first block dated its closing row 1970

**How it showed.** Found by the tester of the clients, on real processes. The closing row was dated before the opening one. Both balances were right.

**Cause.** Only the opening was given the time of genesis.

**Fix.** Either end that is at genesis has its time.

**Test.** `TestAProvedPeriodThatEndsBeforeTheFirstBlockClosesAtTheTimeOfGenesis`, which failed before the fix.

**Cost.** None.

**Tried against it.** The tester's command was run again, and both rows have the same date.
