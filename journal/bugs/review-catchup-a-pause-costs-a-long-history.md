# A node's own pause in a replay cost it its long history

**How it showed.** Suspected by a reader of [the fix that timed every replay](review-catchup-a-replay-that-seldom-fails.md), and then shown on engines with a virtual clock. A node with twenty days of history was held up for two hours as it began to replay.
Its peer was honest, and held the whole gap. The node took a snapshot, which deleted its history. A stopped process or a frozen container would do the same.

**Cause.** A replay is timed twice a second, and all the time since the last look was charged to it. So the pause passed for peers that withheld the gap.

**Fix.** One look counts for 10 s at most.

**Test.** `TestANodesOwnPauseInAReplayDoesNotCostItsLongHistory`, in the step `slow`, with no pause as its control.

**Cost.** None, unless a node is so starved that it looks less often than that. It then replays for longer before it takes a snapshot.

**Tried against it.** The older tests of withheld and dripped gaps, in which the node still takes its snapshot within the same time. No real process was stopped for an hour.
