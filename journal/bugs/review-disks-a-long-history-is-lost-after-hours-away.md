# A node with weeks of history lost them after a few hours away

**How it showed.** A node with `history` of 90 days held 20, and fell 12,500 blocks behind, which is 2.6 hours. It took a snapshot, and its receipts and past balances were gone. Its peers hold only a week.

**Cause.** Only an archive weighed what a snapshot deletes. Any other node took whichever way was quicker.

**Fix.** A node that holds over eight days does not jump for the size of the gap alone. That includes a default node that still holds weeks of mined blocks. It does jump if all that it holds is now too old to keep, if its operator has set `snapshot_beyond`, or if replaying fails and half of its chosen peers have pruned the gap.

**Test.** `TestANodeWithWeeksOfHistoryKeepsThemAfterSomeHoursAway`, on whole engines in virtual time, in the step `slow`.

**Cost.** Such a node returns by replaying up to a week of blocks.

**Tried against it.** A second reader found that [nodes which were away together then never caught up](review-catchup-nodes-that-were-away-together-wait-for-each-other.md), which is mended.
A node that had no peers for 30 s, and then for 2 s only one that had pruned the gap, kept its history. Another found that [a peer which withholds the gap held a node for good](review-catchup-a-withheld-gap-holds-a-long-history.md), which is mended.
Where its peers have pruned the gap, it prefers returning to keeping. Only an archive waits for its operator then.
