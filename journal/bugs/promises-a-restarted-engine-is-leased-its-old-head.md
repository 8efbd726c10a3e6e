# An engine that restarted quickly was leased its old head

**How it showed.** In the fifth run of the outside check, in `chaos`, an engine alone was killed for 2 s. For under 0.2 s after its start it served its old head and finalized block, two behind, with `syncing: false` (P15).

**Cause.** While payloads are on their way, the consensus layer repeats the last head with the last lease. That lease could outlast a restart. The planner does this in the test; that it was the road in that run is by reading.

**Fix.** After a call that failed, the old head gets no lease. The next comes with a head that the engine has executed.

**Test.** `engine_restarts.txt` in the planner's `TestTranscripts`. An engine that has not failed is its control.

**Cost.** After any failed call, a timeout too, a node that is behind says `syncing` at once, and not up to two slots later.

**Tried against it.** Withholding every lease until the engine has nothing left to execute was dropped, since an engine that is never idle would then never serve.

A second reader ran the whole outside check on the fix, with a new seed ([run 6](../../docs/runs/promises/6-1c15a2b.txt)). P15 held in `chaos` and `crashes`.
The case that first showed it, `chaos` with seed 324209835, was then played once, alone, and broke nothing. A seed does not fix the timing, so that is evidence and no proof.

That reader also played transcripts to the planner alone. None left a node without a lease: it returns with the next executed head, even if more blocks wait, and at once if the engine was idle.
Three roads still lease an old head. None was shown to break a promise on real processes, and the last has a test, `TestKnownIssueAnEngineThatRestartsAtOnceCanBeLeasedItsOldHead`.

- **The newer blocks are not final yet.** The core's head is then still the old one, which has a verdict, so it gets the core's whole lease even after a failed call. By reading, no finality is withheld, and the core ends that lease two slots after the newer block came.
- **No call fails.** A restart that fits between two calls, which are at most a second apart, is not noticed. The old lease is repeated.
- **An answer of the old engine is taken after the failure.** That puts the old lease back. Any further failed call clears it again, so the engine must be back within about 100 ms.
