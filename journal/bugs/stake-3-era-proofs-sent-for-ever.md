# A node from a checkpoint sent its engine the same 16 era proofs for ever

**How it showed.** Before the handoff, such a node served no proof after the first 16, and wrote those again every second.

**Cause.** The engine counts eras up to the first gap, which on such a node never closes. The consensus process went by its own count only once a payload was final.

**Fix.** It always goes by its own count there, and starts again when a call fails or the engine's finalized height falls.

**Test.** `TestEachEraReachesTheEngineOnceAndAgainAfterAWipe`.

**Cost.** A node with a gap sends its proofs once more after each failed call.

**Tried against it.** An engine that comes back wiped before the handoff, which is in the test.
