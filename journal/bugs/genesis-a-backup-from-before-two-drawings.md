# A backup from before two drawings of the genesis restored, and its node could not start

**How it showed.** Found by a model that tested the operator's tools, on real processes. The start said to install the earlier file, and that install was refused as older.

**Cause.** A file names only the last genesis that it replaces. The engine's store, the consensus store and the running consensus process each accepted only that one.

**Fix.** All three ask [one rule](../one-rule-for-other-geneses.md), under which it does not matter which earlier genesis a store is of. The new one is checked against the deposits as before.

**Test.** `TestAStoreFromBeforeTwoReplacementsStartsOnTheLast`, `TestAConsensusProcessThatHasMissedADrawingJoinsTheNext`.
