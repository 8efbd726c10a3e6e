# A slow round must make less work

**Problem.** At 3,200 nodes and 1,000 transfers a second, `8cc7da15` carried 387 a second once returning nodes had filled the processors.
`tight-peak` shows the same on 64 nodes that share 8 cores. A form of it with 40 nodes on 6 cores had a p99 of 209 s. Its list of blocks showed three loops:

1. **Rivals.** Most rounds had two to five blocks. Backups and fillers kept to times that suit a block which takes 1 s, while blocks took 3 to 5.
2. **Small blocks.** With 25,000 transfers waiting, most blocks held 512 to 2,500. Each lost rival shrank the limit, and the builder's 400 ms held ever fewer.
3. **Undoing.** Engines stored each rival, and then undid it.

Most of a round's cost is fixed, so a busy network should make fewer and larger blocks. This one did the opposite.

## What a backup should go by

| Measure | For | Against |
|---|---|---|
| A better block's header has come | Simple | A proposer can send only the header. In a trial, the p99 under `withhold` rose from 10.1 to 15.3 s |
| How late recent blocks were | It also sees slow links | A proposer can be late on purpose. In a trial, the p99 under `fork` rose from 13.8 to 18.5 s |
| Whether reconstruction advances | It sees the very block | A proposer can drip transfers. Nor does it help when the header itself is late. Not built |
| The kernel's count of time spent waiting for a core | Direct | Linux only, and blind to a slow disk. Not built |
| **The node's own time to execute a block** | Nobody else controls it, once it is scaled to a block of ordinary size | Blind to slow or lossy links |

We took the last, and call what it adds *slack* ([slack.go](../internal/consensus/pacemaker/slack.go)). The builder's time grows by half of it.
The first formula was four executions with nothing subtracted, which would have given a healthy engine a turn of slack. Six executions less two turns gives none below 125 ms. Neither factor was tuned by runs.

Block size now has one rule: a block shrinks only after an announced one of a better rank has failed to arrive, and that is forgotten after two rounds.
Rounds that go unfinalized no longer count as a stall, unless the quorum was missing.

## What each change gains

`tight-peak`, on 32 AMD EPYC cores that did nothing else. Three networks ran side by side, each on 8 cores, and the two groups of three took turns.
All met the same load and checker, in which a quarter of the merchants ignore `Retry-After`.

| `8cc7da15` with | Group | p99, s | Carried a second | Slowest returner, s |
|---|---|---|---|---|
| Nothing | 1 | 294\*†, 269†, 40.3 | 194\*, 443, 842 | 99\*, 37, 41 |
| Slack, and the one rule of size | 1 | 287\*†, 46.5, 35.2 | 419\*, 848, 844 | 100\*, 51, 41 |
| Only notarized openers stored | 1 | 300\*†, 99.8†, 90.0 | 308\*, 646, 739 | 157\*, 61, 49 |
| Both | 2 | 10.0, 21.5, 8.5 | 1,013, 960, 1,000 | 38, 37, 29 |
| Cheaper signatures, BLS and Ed25519 | 2 | 90.0†, 74.8, 9.8 | 746, 758, 969 | 46, 47, 33 |
| All of these and the new mempool, `cc1a35fd` | 2 | **9.5, 12.7, 8.5** | 1,001, 989, 1,002 | 30, 45, 31 |

\* Void: the machine's host withheld over a quarter of the processor time, and the load fell short. † `live` broke. Every other promise held in every run.

No change is enough alone, and the two that remove loops are nearly enough together. The must of 8 s is missed, and the processors are still full, so the rest has to come from [a cheaper node](down-the-profile.md)
and from [returners that disturb less](catching-up-first.md), which came after these runs. On 40 nodes, under the old lab whose merchants all ignore `Retry-After`, the two changes took the p99 from 209 s to 9.6, in one run each on a busy machine.
From the returners' start until the load ended, that run made no rival, and its blocks held up to 3,400 transfers and came up to 3.3 s apart.

**BLS.** A compact block cost four pairings: its header twice, its seal and its reveal. One key's signatures now share a pairing, and what has passed is remembered.
`BenchmarkTheSignaturesOfAGossipedBlock` fell from 4.3 to 2.5 ms, and in a second run from 6.4 to 2.8.

## With cheaper nodes and quicker returners

`8cc7da15` and `e3b17817` took turns on the same kind of machine, with these three scenarios side by side: `surge` on 20 cores, and the others on 6 each.

| | `8cc7da15` | `e3b17817` |
|---|---|---|
| `tight-small`, 28 nodes on 4 cores: p99, s | 96.9\*†, 224\*†, 45.2 | 7.0, 10.8, 8.3 |
| Its slowest returner, s | 38\*, 41\*, 46 | 20.4, 22.5, 20.5 |
| `peak`: p99, s | 7.32\*, 6.06\*, 3.78 | 3.64, 3.92, 3.63 |
| Its cores a node | 0.214\*, 0.227\*, 0.239 | 0.188, 0.219, 0.190 |
| `surge`: p99, s | 6.90\* and 4.66\*, which failed; 4.09 | 4.53, 4.38, 4.07, which all passed |

\* The host withheld 7 and 11% of the machine's time, against under 1% in the other runs, so only the third pair is a fair one. † `live` broke.

`tight-small` failed on the old code in every run and passed on the new, so it could guard against a collapse. It is not in CI yet, since it has not been tried beside other rehearsals.

## What it costs

- `included` comes one trip of votes later.
- On a busy network a proposer that has just died costs up to 3 s more.
- A filler holds 512 transfers from the start, where the first few of a round were full.
- All twelve attacks of `simulate waits`, with 5 attackers of 16 and three seeds, gave the same figures as before. But its engines are too quick to have slack, so attacks on a busy network are not measured.
