# Just after the beacon genesis, a head outlived the consensus process by 11 s

**Who found it.** A model that judged a record of requests against the promises.

**How it showed.** The process was killed 5 s after the genesis. The promise is two slots.

**Cause.** Validators get 8 slots for their first votes, in which the engine asked for no lease, even if it had already had one.

**Fix.** The first lease under a genesis ends that grace.

**Test.** `TestTheFirstLeaseEndsTheGraceAfterTheBeaconGenesis`.

**Cost.** None.
