# An engine that restarted quickly was leased its old head

**How it showed.** In the fifth run of the outside check, in `chaos`, an engine alone was killed for 2 s. For under 0.2 s after its start it served its old head and finalized block, two behind, with `syncing: false` (P15).

**Cause.** While payloads are on their way, the consensus layer repeats the last head with a lease. That lease could outlast a restart, which the consensus layer noticed only if a call failed.

**Fix.** The engine draws a name for its run, gives it in each answer to a fork choice, and voids a lease that names another.
A new run gets its first lease from a later choice of the core, once the head has reached the block that the core then wanted. That covers newer blocks that are not final, and those that the restart lost.
Settings are compared again too, since a quick restart can bring another network file.

**Test.** `TestAnEngineThatRestartsAtOnceIsNotLeasedItsOldHead` in `engineclient`, where no call fails, with blocks that are final and that are not. `engine_restarts.txt` in the planner's `TestTranscripts`, where the old run's answer comes after a failure.
`TestALeaseCountsOnlyForTheRunThatItNames` in `engine`.

**Cost.** A new field in the engine API. After a restart the first lease comes up to a slot later.

**Tried against it.** The first mend ended the lease at a failed call. A second reader found three roads past it: no call fails; the old run's answer is taken after the failure; or the newer blocks are not final, so that the core's head is still the old one. The tests play those, and that mend is deleted.
Withholding every lease until the engine has nothing left to execute was dropped, since an engine that is never idle would then never serve.
