# A lease that was on its way at a small step back counted again

**How it showed.** `TestAConnectedValidatorOutlivesStepsOfItsClock` failed once in four runs, with `it served block 9 as the head`.

**Cause.** The test's first step is 5 s back. The engine saw it, and dropped its lease. A fork choice that the consensus process had made before it saw the step then brought a new one.
The engine refused such a lease only if it ended over 6 s ahead, and with slots of 250 ms this one ended 5.5 s ahead.

**Fix.** The engine takes no lease for 2 s after a jump. That rule was made for a lease that a pause holds up, and ends this too.

**Test.** `TestALeaseFromBeforeAPauseDoesNotCountAgainWhenTheClockIsPutBack`.

**Cost.** None, since the consensus process gives no lease so soon after a jump.

**Tried against it.** With the consensus process told of the step 150 ms after the engine, the end-to-end test failed in three runs of four without the rule, and in none of four with it.
