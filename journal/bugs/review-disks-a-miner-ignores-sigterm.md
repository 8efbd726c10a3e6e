# A miner whose cap was beyond its processor ignored SIGTERM

**How it showed.** Found by the tester of the core, on real processes. With `hashes_per_second` at a thousand million, on a hard chain, the engine was still running 30 s after the signal.

**Cause.** A batch was up to half a second of the cap, however long that took. Meanwhile the miner looked neither for the end nor at the tip.

**Fix.** A batch ends at a stop, or after half a second, and its other tries are dropped.

**Test.** `TestAMinerWhoseCapIsBeyondItsProcessorStillLooksAtTheTipAndStops`.

**Cost.** None.

**Tried against it.** The tester's script was run again.
