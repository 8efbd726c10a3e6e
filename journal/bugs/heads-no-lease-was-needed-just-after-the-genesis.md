# Just after the beacon genesis, a head outlived the consensus process by 11 s

**Who found it.** A model that judged a record of requests against the promises.

**How it showed.** The process was killed 5 s after the genesis. The promise is two slots.

**Cause.** Validators get 8 slots for their first votes, in which the engine asked nothing of its consensus process.

**Fix.** That grace ends two slots after the last fork choice. Ending it at the first lease was tried first, and the bug still showed, probably because no lease had come by then.

**Test.** `TestTheGraceAfterTheBeaconGenesisEndsWithTheConsensusProcess`.

**Cost.** None. An engine whose consensus process has never called still has the 8 slots.
