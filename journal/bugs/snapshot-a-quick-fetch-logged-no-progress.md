# A quick snapshot logged no progress

**Found by** CI, and again by a model that repeated the end-to-end tests, in 1 run of 2.

**How it showed.** The end-to-end test of a snapshot said "its log lacks the progress, or the snapshot that it began".

**Cause.** Progress was logged only 5 s into a fetch, and a restart began that wait again. Since servers use their spare uplink, both halves of the test's fetch
can be shorter. In the repeat they took 4.3 and 3.0 s, and the snapshot was installed. CI's output lacked the taker's log, so its cause is inferred from that repeat.

**Fix.** The first estimate is logged as soon as `status` can show it. The test's one assertion is now two, and each prints the taker's log.

**Test.** `TestTheFirstEstimateIsLoggedAsSoonAsItIsShown`, which failed before the fix.

**Cost.** One more line of log for each long fetch.
