# Whole blocks, or short ones filled from the pool

**The problem.** At 1,000 transfers a second a block is about 380 KB, and gossip brings each node eight copies of
transfers that its pool already holds. [On real machines](real-machines.md) with about 20 Mbit/s a node the p99 wait
was 34 s. In the lab, once it could limit bandwidth, finality stopped ten seconds into the peak and did not
return when the load ended. [Package compactblock](../internal/compactblock/doc.go) describes what we built.

## The first attempt, and why it misled us

Commit `168dc62` gossiped 32-byte ids. A receiver asked its engine for them for up to 300 ms, failing that fetched the
whole block, and only then passed it on. In `peak` its p99 was 4.70, 4.86 and 4.63 s, against 4.55, 4.61 and 4.58 for whole
blocks, and it saved no CPU. We removed it. But the lab's links then had no limit on bandwidth, so the comparison could
not show the one thing that short blocks are for.

## The second

The proposer seals six-byte tags, so a block is passed on unfilled, and only the missing transfers are fetched.
"Whole" below is the same program with `short.CarriedMax` at 16,384, and "tags only" has `carryUpTo` at 0.
Links are 300 to 800 ms, with 1,500 validators and 200,000 accounts, on eight cores that did nothing else.
Each figure is one run, of 40 to 50 s at that load. *Spread* is from publishing until 2/3 have notarized, for the median block.

| 1,000/s, 20 nodes (`narrow-peak`) | p99 wait, s | Spread, ms | A node receives, KB/s |
|---|---|---|---|
| Whole, no limit | 4.81, 4.75, 4.75 | 745, 706, 721 | 1,696, 1,721, 1,784 |
| **Short**, no limit | 4.89, 4.88, 4.88 | 833, 812, 827 | 479, 484, 487 |
| Whole, 20 Mbit/s | collapsed, in its one run | | |
| **Short**, 20 Mbit/s | 4.96, 4.94, 4.89 | 876, 892, 835 | 483, 486, 485 |

| 104/s, 24 nodes | No limit: p99, s | Spread, ms | 20 Mbit/s: p99, s | Spread, ms | KB/s |
|---|---|---|---|---|---|
| Whole | 4.60, 4.63, 4.65 | 640, 667, 649 | 5.00, 5.04, 5.06 | 983, 978, 994 | 199 |
| Tags only | 4.76 | 780 | 4.78 | 778 | 69 |
| **Tags, and the newest 64** | 4.64, 4.65, 4.64 | 643, 671, 660 | 4.76, 4.74, 4.77 | 750, 766, 774 | 110 |

**Choice: short.** Where bandwidth is free it costs 0.1 s at the peak, and nothing that we can measure at the average load. CPU is the same
within the noise, as it was the first time. At the peak, block gossip fell from 61 MB a node in a run to 3.

**We meant to send small blocks whole.** But even 37 KB takes a proposer a third of a second to send to 23 others at
20 Mbit/s. With tags only, half of all fills waited, and for under 1% of the transfers: the one or two that the block had
overtaken. Carrying the proposer's newest 64 ended nearly all of that waiting. At the peak 64 transfers span only 64 ms, and
half a second's worth would be 88 KB (arithmetic), so a block of more than 512 carries none.

**The seal, and not a field of the header.** It changes nothing that a receipt hashes, and costs a receiver two more pairings a block.
A miner has no key, so a work block is still filled and executed before it is passed on.

## Short blocks alone did not end the collapse

When pools differ, a block needs a round trip more and can take longer than a slot. Proposers then build past each other, and the backlog
keeps every block full. `narrow-backlog` has a burst of 5,000/s, and then a partition at the peak. In our first run of it finality never
came back. The relay of that day filled the lines; and each node also sent 100 MB of whole blocks, because every slot
added another request for one that was already arriving. Catch-up no longer does that, and a proposer
[makes smaller blocks while others are lost](../docs/architecture.md#how-full-a-block-is). One run each:

| At 20 Mbit/s | Always full blocks | **Smaller after losses** |
|---|---|---|
| `narrow-backlog` (on different machines) | Passes; median wait 19 s | Passes; median wait 11 s |
| `narrow-peak`, with engines altered to find almost nothing | Finality stops for the last 100 s of the run | Finality goes on, with gaps of up to 27 s; **the backlog does not clear** |

The second row is the worst case, in which every node fetches every transfer of every block. Little but the blocks of 64 gets through.
Waiting longer for a parent that is being filled might mend that, but it would let a proposer who withholds its block spoil the next slot too.

We count lost blocks, and not slots without a notarization, since absent proposers and a missing quorum call for larger blocks, not smaller.

## Memory

We blamed gossipsub's copies for the consensus process's 145 MB in a backlog. With short blocks it still took 142 MB in `overload`.
A profile showed Pebble's buffers for flushing and compacting 2.9 MB rows, four cached blocks, and whole encodings made only to be
hashed or sent. Storing blocks in rows of 64 KB, smaller memtables and streaming those encodings brought it to 98 MB. We then let it
make less garbage between collections. Its peak is now 88 MB in `overload` (with 200,000 accounts), and 86 MB in `bench backlog`,
where it had been 161. Each is one run.
