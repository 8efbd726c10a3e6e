# One flipped bit in an export silenced every key of its importer

**Who found it.** A model that tested a staking operator's tools.

**How it showed.** The record's era turned from 0 to 8. The import succeeded, the node's own keys stopped too, and the sound file did not mend that.

**Cause.** Records had no checksum, the higher of two is kept, and a node signs alike for all its keys.

**Fix.** An export has a checksum of its records. An older export has none, nor has a record in `signing/`, so there the two positions check each other. If they lie apart they are dropped, and the key sits out a stalled round like any with no record.

**Test.** `TestADamagedRecordIsRefusedOrBarsNoKey`.

**Cost.** One more field, which earlier releases ignore. Damage to the turns of an older export still goes unseen.
