# A feed begun with `now` died at the handoff, and old payments lost their receipts

**How it showed.** On a mined chain of 60 days, with default settings, both libraries ended with "history missing" at the handoff. `larchmont webhooks` sometimes did, and again at each restart.

**Cause.** Before the handoff `now` is the beginning. Nodes counted a block's age from when it was mined, so they pruned weeks of blocks at the moment when those first became final, faster than anyone could read. A payment among them never reached a feed or got a receipt. The libraries had no way on, and the webhooks process gave its own up once it had read any block.

**Fix.** A node that keeps seven days or more keeps all mined blocks until a week after the first staked block. In that week only staked blocks count against `history_gb`. A feed begun with `now` that still meets pruned blocks goes on from one proved to be an hour older than its start (`client.FollowSince`, and the same in the SDK). The webhooks process keeps that moment for as long as it runs.

**Test.** `TestMinedHistoryIsKeptForAWeekAfterTheHandoff`, `TestAFeedBegunBeforeTheHandoffPassesOverPrunedBlocksOnlyIfTheyAreOlder` and its twin in the SDK, and `TestAProcessBegunBeforeTheHandoffOutlivesBeingOvertakenByPruning`.

**Cost.** For a week a node needs the disk that it had at the handoff, and up to `history_gb` more. The forecast of disk does not add the two. A node that is set to keep under a week, or whose staked blocks alone pass the budget, prunes as before. A node that began from a snapshot never had the older blocks.

**Tried against it.** Pruning that overtakes a reader after block 1; pruning that reaches past the feed's start, which is still an error; a history that is over its budget at the handoff. The first case was run again on real nodes, and passes.
A second reader used up the week with a stall: see [that bug](review-merchant-a-long-stall-is-pruned-at-once.md).
