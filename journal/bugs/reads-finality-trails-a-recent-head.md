# A finalized block that trailed a recent head was not called stale

**Symptom.** Just after a cut healed, the check of the promises got a recent head beside a finalized block that had been left behind 4.5 s before, with no `stale`. It was one answer of 2,076.
A pause of the consensus process for 3.5 s gave a finalized block that was ten behind.

**Cause.** Only the head had a life. Blocks can be executed well before their finalizations are, and the finalized block was stale only at an age of 8 s.

**Fix.** It is stale once its child has been due here for 1.5 s. That child cannot have been final anywhere for longer.
The block's own age would not do, since after a missed turn an old block is still the newest. The read is marked and not held: where finality is always that slow, every read would wait its full 3 s.

An extract with no `from` was also served by a cut-off node. It is now refused, as a feed with no cursor is.

**Test.** `TestAFinalizedBlockThatTrailsARecentHeadIsStale`. The extract was added to the reads that two tests of cut-off nodes require to be refused.
