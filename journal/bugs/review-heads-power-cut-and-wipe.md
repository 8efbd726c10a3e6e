# After a power cut and a wipe, finalized answers could go back

**How it showed.** On a disk that loses what was not synced, a node served a block as final, lost its power and its chain data, and then in a stall served an older one.

**Cause.** The file `finalized` was never synced, because the chain data is. But the file matters only when that data is gone, and a blackout is what brings both the stall and the damage.

**Fix.** A new height is synced before readers hear of it. Queries do not wait for that.

**Test.** `TestTheWatermarkOutlivesAPowerCutJustAfterAnAnswer`, in `chain`, with a clean stop as its control.

**Cost.** A second sync for each finalization. It was not measured.

**Tried against it.** Nothing more. The test's disk is in memory, and no whole node's power was cut.
