# An engine on a long fork never took the snapshot that it needed

**How it showed.** An engine had 300 fillers of its own from height 3, and its peer kept history from 256. After 20 minutes it was still trying to replay.

**Cause.** It took what it needed to begin after its tip, though that begins where the fork does. It also heeded no snapshot below its tip.

**Fix.** After a minute of fruitless replays it goes by its floor. It heeds any snapshot above its floor that is not on its own chain.

**Test.** `TestAnEngineOnALongForkTakesASnapshotOnceTheForkIsPruned` and `TestAnEngineWhoseForkIsPastEverySnapshotTakesOneToo`.

**Cost.** A node far above its floor, whose peers all fail it for a minute, may take a snapshot where a replay would have done. An archive still takes none without its operator's word.

**Tried against it.** A shorter fork, as the control.
A second reader took the rule of the floor out, saw the test fail, and found no way round it by reading.
