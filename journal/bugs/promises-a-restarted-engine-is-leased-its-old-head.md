# An engine that restarted quickly was leased its old head

**How it showed.** In the fifth run of the outside check, in `chaos`, an engine alone was killed for 2 s. For under 0.2 s after its start it served its old head and finalized block, two behind, with `syncing: false` (P15).

**Cause.** While payloads are on their way, the consensus layer repeats the last head with the last lease. That lease could outlast a restart. The planner does this in the test; that it was the road in that run is by reading.

**Fix.** After a call that failed, the old head gets no lease. The next comes with a head that the engine has executed.

**Test.** `engine_restarts.txt` in the planner's `TestTranscripts`. An engine that has not failed is its control.

**Cost.** After any failed call, a timeout too, a node that is behind says `syncing` at once, and not up to two slots later.

**Tried against it.** Withholding every lease until the engine has nothing left to execute was dropped, since an engine that is never idle would then never serve.
