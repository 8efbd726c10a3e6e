# Whole blocks, or short ones filled from the pool

**The problem.** At 1,000 transfers a second a block is about 380 KB, and gossip brings each node several
copies of transfers that its pool already holds. Ids alone are 64 KB (arithmetic, both).

**Both sides.** Commit `168dc62` gossips a block with ids in place of its transfers. The receiver asks its
engine for them, asks again for up to 300 ms if the block has overtaken some, and failing that fetches the
whole block from the sender. Only then can it check the body and pass the block on.

`peak` (16 nodes, 2 GB, links of 317–792 ms), three runs each, made as [where-the-wait-goes.md](where-the-wait-goes.md) describes:

| Blocks | p99 wait, s | Longest, s | Published to 2/3 notarizing, ms | Cores a node |
|---|---|---|---|---|
| **Whole** | 4.55, 4.61, 4.58 | 4.83, 5.01, 5.07 | 665, 686, 645 | 0.303, 0.300, 0.276 |
| Short | 4.70, 4.86, 4.63 | 5.16, 5.42, 5.26 | 705, 744, 653 | 0.307, 0.295, 0.278 |

**Choice: whole blocks.** Short ones were slower in every run, and we could measure no CPU saved. We had
expected some; the likely reason is that the transfers must still be copied from engine to consensus and
back. They also make relaying a block depend on a live, quick engine, so a node with a slow one would hold
up its neighbours. The engine already skips the signatures that its pool has checked, which is the larger
saving that short blocks suggest.

**What this does not show.** The lab's links have delay but no limit on bandwidth, which favours whole
blocks. Sending one to eight peers takes 24 ms at 1 Gbit/s and 240 ms at 100 Mbit/s, on every hop
(arithmetic). On links that slow, or with much larger blocks, measure again.
