# Nodes with long histories that were away together never caught up

**How it showed.** Three nodes with a `history` of 90 days missed 13 days, which their one other peer had partly pruned. One of them, with the other three as its chosen peers, failed to replay for ten minutes, and took no snapshot.
Before [long histories were spared](review-disks-a-long-history-is-lost-after-hours-away.md) it took one at once.

**Cause.** It now needed half of its chosen peers to have pruned the gap. Its two companions had pruned nothing, so they counted as holding a gap that they lacked too.

**Fix.** A peer that is no further on than the node does not count against those that have pruned.

**Test.** `TestNodesWithWeeksOfHistoryThatWereAwayTogetherCatchUpThoughTheGapIsPruned`, on whole engines in virtual time, in the step `slow`.

**Cost.** Such nodes give up their history to return, as one that was away alone does.

**Tried against it.** Replaying must still have failed ten times first. A second reader found that [those failures could all be from before any useful peer came](review-catchup-useless-peers-cost-a-long-history.md), which is mended.
