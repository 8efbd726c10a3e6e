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

**Choice: whole blocks, for now.** Short ones were slower in every run, and we could measure no CPU saved. We had
expected some; the likely reason is that the transfers must still be copied from engine to consensus and
back. They also make relaying a block depend on a live, quick engine, so a node with a slow one would hold
up its neighbours. The engine already skips the signatures that its pool has checked, which is the larger
saving that short blocks suggest.

**Where that is wrong.** The lab's links have delay but no limit on bandwidth, which favours whole blocks.
Sending one to eight peers takes 24 ms at 1 Gbit/s and 1.2 s at 20 Mbit/s, on every hop (arithmetic).
Real machines showed it. With 25 nodes sharing one machine's link, roughly 20 Mbit/s each, whole blocks
collapsed at 1,000/s: gossip took 3 s at p95, each late block made the next one bigger, and the p99 wait was
34 s. With 13 nodes to a machine it was 7.1 s. The reports are in [docs/runs](../docs/runs).

So at the peak a node needs well over 20 Mbit/s. Short blocks were not tried on those machines, and are the
first thing to try there. That commit wants two changes first: the proposer should sign the ids, so that a
block can be passed on before it is filled; and a receiver should fetch only the transfers that it lacks.
