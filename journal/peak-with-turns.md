# The peak, with a block every 750 ms

**The problem.** With turns, `ordinary-day` fell from a p99 of 4.5 s to 3.35, but `peak` rose from 4.6 s to 5.66, against a limit of 4.2.

**How it was measured.** Rehearsals on three machines of eight cores that did nothing else, called A, B and C here. Each figure is one run.
`experiments/waitstages -blocks` splits a record by block. A machine's speed also varied from run to run: the same load took 0.23 of a core
a node on A in one run and 0.15 in the next. The slow run was being profiled, and compiled a program halfway through.

## Lateness added up

We suspected compact blocks that needed a round trip, the size limit, and the engine's cost for each block. None of them was it. Nine
reconstructions in ten took under 0.1 s, no block came near a size limit, and the profile was flat. The stage that grew was *build*,
from a block's turn to its publication:

| First rules for turns, ms p50 / p90 | Build | Spread | Notarize | Finalize | p99 wait, s |
|---|---|---|---|---|---|
| A, slow (0.23 of a core) | **461 / 953** | 769 / 941 | 615 / 664 | 634 / 805 | 5.66 |
| B, quick (0.17) | 33 / 146 | 697 / 764 | 600 / 629 | 592 / 614 | 3.48 |

Two loops must each fit in 750 ms. A proposer needs its parent: a link of 317 to 792 ms, a reconstruction, an execution and a build.
And a block entered the chain only with its parent's notarization, and was executed after that: a trip of votes, and an execution. On the
slow machine both took about 750 ms, so a late block left the next one as late. Turns were fixed by the parent's date, so once blocks were
a second late every backup proposed too, votes split, and a round went unfinalized. The same code was on either side of a cliff.

**The cure for the cliff** came from [another direction](turns-attacked.md): windows now begin when the parent arrives, so lateness is not
handed on. **We also execute the best waiting block while the notarization is on its way**, which takes execution out of the second loop.
The core's rules are unchanged, since the engine client only keeps the verdict until it is asked for it.

| p99 wait, s (and without the first seconds after the handoff) | First rules | Moving windows | And executing ahead |
|---|---|---|---|
| `peak` on A | 5.66 (5.72) | | 3.41 (3.39), 3.43 (3.41) |
| `peak` on four of A's cores | | 4.15 (3.52) | 3.58 (3.56) |
| `peak` on B | 3.48 (3.48) | 3.50 (3.47) | |
| `peak-30-down` on C | 6.50 (6.58) | 31.67 (4.26) | 5.04 (4.71), 4.35 (4.33) |
| `peak-30-down` on A | | | 4.31 (4.31) |
| `ordinary-day` on B | | 3.36 (3.36) | 3.35 (3.35) |

In the last column a node took 0.14 to 0.16 of a core at the peak, and 0.067 at 104/s. Nothing here made that less.
We took that for no more than the old cost, wrongly: it was another machine's. [In turn on one machine](earlier-figures.md#the-wait), turns and the other changes since `8daf8ec` cost 40% more at 104/s, and 22% at the peak.

So executing ahead gains little that single runs can show. It is kept for slower processors and fuller blocks, where an execution is a larger
part of a round; that is an argument and not a measurement. The 31.67 s was no fault of turns: the mined chain had split, and half the nodes
took 25 s to fetch the terminal block's. In the run of 3.58 s the `labelled` check failed, because the lab could get from no node an orphaned
mined block that one had named. That node's log shows that it had mined it.

**What is left** is the network. The oldest transfer in a hundred has waited 1,460 ms for its block, being a link and an interval. Three trips
of 660, 580 and 590 ms follow. Three seconds would need a trip fewer.

## What was deleted, and what was not

| Mechanism | Without it | Verdict |
|---|---|---|
| Prefilling a compact block with the 64 newest transfers | An ordinary block now has 78, so up to 128 go whole instead. `ordinary-day`: 3.35 s for 3.36, the same CPU, and 230 KB/s in for 202 | **Deleted** |
| The builder's second count, and its overtime | One count, from the proposer, and one deadline of 400 ms | **Deleted** |
| Asking around before a proposal | `ordinary-day` 3.67 s for 3.35, and `peak` 3.77 for 3.41 | Kept |

Blocks of 129 to 512 transfers lose their prefilling and gain nothing, which [once cost 0.13 s](short-blocks.md). We did not measure that again, nor
the new deadline on [a starved machine](short-of-cpu.md), nor switch off the other ways in which a transfer reaches a block.

## After a cut

`backlog-after-cut` parts the network for 100 s at the peak. We expected nodes to say `syncing` for 20 s. Instead **nothing was final for 90 s**,
and four nodes of twelve were still behind three minutes later. There were three causes.

- Each side filled its blocks, so one had to fetch 17 MB of the other's (arithmetic). Now a filler takes 512 transfers in a stall, and 64 on a side without a majority.
  The price is that under more than an ordinary load transfers stay `pending` in a stall, where they were `included`, and a mempool can fill.
- A pursuit is cut short after 45 s without a new top block, and the next began again at the finalized block. A fork that took longer than that to fetch would
  never have been had. The next pursuit now finds, by halving, where the stored part ends.
- Ranges of 1 MB came at about 0.3 MB/s. A new stream's window is 256 KiB, so on these links one should take about 5 s, and a node that waits that long takes its
  link for narrow and keeps only two in flight. With 512 KB, nodes that had missed two minutes of the peak were back in 40 s (A), where they took 65, 82 and 74 (C).
  That is still only three times as fast as the chain grows.

| `backlog-after-cut` | From the heal to finality, s | Most nodes of twelve seen `syncing`, asked every 5 s |
|---|---|---|
| Before (A) | About 90 | 4, for three minutes, which broke `labelled` |
| Fillers of 512 on both sides (B) | 21.4 | 2, once |
| All but the smaller ranges (C) | 9.5 | 0 |
| **All** (B) | 10.5 | 1, once |
| Seven nodes against five, without the smaller ranges (B) | 18.2 | 1, once |
| The same for 300 s, at 300/s (C) | 27.7 | 3, for 15 s |

So after an uneven cut under load the limit of 12 s for finality's return is missed, and the time grows with the cut.

## Counts that stood for spans

| Count | Was | Became | Now |
|---|---|---|---|
| Snapshots every 128 blocks, two on offer | 8.5 minutes | 3.2 minutes, too short to copy a trusted hash | Every 320 |
| A snapshot when 4,096 blocks behind | 2.3 hours | 51 minutes, less than the hour that a snapshot needs | 12,000 |
| 2,048 beacon blocks kept | 68 minutes | 26 minutes | Unchanged: beyond them a node takes a checkpoint |
| 48 states in memory, and branches of 16 | 96 and 32 s | 36 and 12 s | Unchanged: they cost time, and never a verdict |
| An empty block's 659 bytes in the engine's store | 28 MB a day | 76 MB a day | Unchanged: an ordinary day's transfers are 1.6 GB |
| Ten compact blocks held | The nearest to now | Backups can be dated nearer than the first rank | Stale ones go first, and then the worst rank |
