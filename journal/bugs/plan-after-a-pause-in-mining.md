# A plan made after a pause in mining came far too early

**Who found it.** A model that tested the staking tools.

**How it showed.** After a blackout of 110 s, a plan for 21 days would have been reached in 5 or 6.

**Cause.** The node's sample of 256 blocks counted the pause as time spent mining.

**Fix.** The sample leaves out any wait in which the other blocks' rate would have found 15 blocks. That also mends the time left in `handoff status`. The wait since the newest block still counts, since the miners may have quit.

**Test.** `TestAPauseInMiningIsNotTakenForALowHashRate`.

**Cost.** None.
