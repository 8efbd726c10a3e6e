# A late proposer must not spoil its round

**Problem.** `switch-day-400`, on 16 machines with 25 nodes to 8 cores, had a p99 of 16.7 s at `b3089a80`. In calm stretches it was 5.0 to 5.3 s.
The tail came when 77 nodes returned and filled the processors. Of the worst median wait, 15.8 s, only 2.9 passed before the transfer's block.
Blocks were notarized all along, but rounds 447 to 449 had only 237, 198 and 174 nodes' finalize votes, against 283 before. So their transfers waited for round 450.

## What the signing logs showed

A node that notarizes two blocks may finalize neither. With a fifth of the stake down, a rival need only reach 13% of it.
We expected impatient backups. But mostly the *second* block had the *better* rank, and came from a node that lagged:

| Round | The late node | Its block came after its turn, and after the rival's | Nodes that voted for it | |
|---|---|---|---|---|
| 362 | On the busiest machine | 1.9 s, 0.8 s | 184 | Lost |
| 382 | Its engine had just caught up | 0.1 s, 0.6 s | 179 | Lost |
| 447 | On the busiest machine | 2.0 s, 0.2 s | 274 | Won |
| 448 | On the busiest machine | 1.4 s, 3.0 s | 105 | Lost |
| 449 | It had cast its first vote 0.2 s before | 0.4 s, 2.0 s | 288 | Won |
| 455 | It had missed three rounds | 1.1 s, 1.3 s | 153 | Lost |

Split finalize votes also look like lost votes, so nodes logged 327 times that they were sending to more aggregators.

## Options

| | For | Against |
|---|---|---|
| Validators do not vote again for a while | It covers every case | It changes the rule of voting. Not built |
| A proposer gives way to any block of its round | Simple | A backup takes every round by publishing early. Not built |
| A proposer drops every block that is late | It covers round 447 too | A network that is slow everywhere makes none. Not built |
| **It gives way only if it has heard of a rival, and is late by its own measure** | No backup can make it late | It misses a rival that is still on its way, as in round 447 |

We took the last ([`Overtaken`](../internal/consensus/pacemaker/propose.go)). Its cost is that a header with no block behind it can take the round from a proposer that is late, as if that had died.

The check was first in `Assemble`, and counted from the block's turn. The p99 of `simulate waits --attack linger` then fell from 83 s to 4.5, but the simulator's attackers
use `Assemble` too. Only honest nodes now ask, and they count from when they began to build, since an attacker can make them give way before that.

## A backup could take turns by it after all

Once the simulator could build slowly, backups that publish early (`crowd`) took turns that every honest node would have waited for. The rule twice took a rival's header as proof that the others had gone on.

| The proposer | What it assumed | Turns lost | Now |
|---|---|---|---|
| Built for 1.5 s, as did all honest nodes | The backup had no slack to give | 5 of 38 | 0 |
| Only finalized, being 100 ms slower than the quorum | It had no window | 14 of 34, once it had one | 0 |

A header with no block would have left such a round to wait out both windows. Now a proposer drops its block only if the rival is due by its own count, slack included, or if it has been away and was late in executing the parent.
The price is that a node which alone is busy, as in rounds 362 and 448, may spoil its round again. To compare its time with recent gaps between blocks was not built, since an attacker that takes turns also sets their median.

## Everyone flushed at once

In the same five seconds every machine wrote 74 to 141 MB a second, against 20 to 40 as a rule, whether it had three returners or eight.
Five earlier bursts, with no returner, each took the two machines that we looked at from about 30% idle to between 5 and 21%.
Nodes store the same blocks in buffers of the same size, so they fill them together. On machines of their own a quorum would still be slow at once.
Each engine now draws its two write buffers from two thirds to all of their budget. That makes about a fifth more flushes, each smaller.

## Smaller savings

- One returner spent 40 s on mined blocks that lay under a finalized one. Their signatures are now left out, as those of payloads were.
- Legacy nodes offer the same transfers again and again, and looking each up on disk took 2.3% of an engine's time. One that is final is now looked up once.

## What they gain

No gain has been shown yet, together or apart. `tight-peak` ran twice with and without all four changes, side by side on 32 AMD EPYC cores, each network on 8.

| | `442e1887` | `63674c8f` |
|---|---|---|
| p99, s | 18.7, 13.0 | 15.6, 8.6 |
| Slowest returner, s | 45.2, 23.5 | 43.6, 27.7 |
| Cores a node | 0.124, 0.120 | 0.124, 0.121 |

The pairs differ more than the builds do, and no proposer logged a dropped block. Those nodes share their cores and are probably all equally slow, so the first rule has yet to meet its case.
With 5 attackers of 16, `simulate waits` gives the same figures as before for `withhold`, `equivocate` and `linger`, in four seeds each. The other ten attacks were unchanged by the rule's first, wider form, in one seed.
But the simulator builds a block at once, so attacks on a slow proposer are not measured.

## Not built

A cache of payers' decoded keys could save at most 4% of an engine that lacks AVX-512 IFMA, for 6 MB.

## Everything since `071b275b`, in turn with it

`tight-peak`, `peak`, `peak-30-down` and `loss-5` ran side by side on 32 cores without IFMA. Every promise held.

| | `071b275b` | `7e284396` |
|---|---|---|
| `tight-peak`: p99, s | 11.5, 9.1, 8.0 | 9.2, 24.6, 7.7 |
| Its slowest returner, s | 34.9, 21.3, 20.2 | 22.0, 37.3, 23.1 |
| Cores a node in `peak` | 0.176, 0.163, 0.171 | 0.171, 0.183, 0.179 |
| `peak-30-down`: p99, s | 4.66, 4.75, 4.50 | 4.93, 4.72, 4.48 |
| Its slowest returner, s | 41.1, 34.4, 40.7 | 26.0, 26.2, 31.7 |
| `loss-5`: p99, s | 14.5, 10.3, 9.9 | 11.1, 9.6, 9.8 |

Only returners with cores to spare have gained. A node is no cheaper, and the run of 24.6 s, whose record was not kept, is worse than any of the older code's.
