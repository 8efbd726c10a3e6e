# Every node failed /readyz until the beacon genesis

**Found by.** A model that tested nodes' homes.

**How it showed.** After `--start-in 48h`, nodes that took payments all answered 503.

**Cause.** Readiness failed for any reason that the consensus process gave, even that its chain had not started.

**Fix.** The report says when the process only awaits the genesis, and a node that serves a mined head is then ready.

**Test.** `TestANodeIsReadyWhileItAwaitsTheBeaconGenesis`.

**Cost.** One optional field in the report to the engine.
