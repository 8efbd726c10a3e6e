# A peer that gave part of a gap kept a node from the snapshot that it needed

**How it showed.** Found by a fresh reviewer of catching up. A node was 8,200 blocks behind, and its honest peer had pruned them. A stranger gave it one leg in four minutes, a fifth of the chain's pace. After 90 minutes it had 1,419 blocks; without the stranger it was back in 20 s.
And a node with a long history, whose peer served the start of the gap and withheld the rest, was still waiting after 70 minutes.

**Cause.** Only failures in a row ended the first replay, and each leg began the count again. The second was timed, but had earned two days by its first blocks.

**Fix.** Every replay is timed while it runs, and so is the hour before a snapshot. One that lags is left if half of the peers have pruned the gap. An hour without a block is a lag, whatever was earned before.
Each snapshot doubles the hour, so a node that is slow itself does not jump without end.

**Test.** `TestAStrangerWhoDripsAPrunedGapDoesNotKeepANodeFromASnapshot` and `TestANodeWithALongHistoryCatchesUpThoughOnlyPartOfTheGapIsServed`, in the step `slow`.

**Cost.** The dripper still held the node for 73 minutes. Earned time is kept while blocks do come, so peers that serve part of a gap quickly and drip the rest can hold a node for three quarters of what they served.
That is meant: an honest replay is as slow through a stretch of full blocks, and would otherwise lose a long history there.

**Tried against it.** Those tests. A dripped hour before a snapshot, and the doubling, were not played.
