# Through the aggregators

**The problem.** At 3,200 nodes on links of 155 ms, a transfer took three or four hops to its proposer, its block four more, and its finalization one more than it need
at any node without validators. The p99 was about 3.5 s at 104 transfers a second, and should be 3.0. At 1,000 it should be 3.5.

**The choice.** The 48 group aggregators now [carry all three](../internal/consensus/aggregation/route/doc.go), and gossip stays behind them. In virtual time that won on both widths of line and at both loads.
The one pair of runs on real processes was a draw.

## On whole nodes

[`play.sh`](../experiments/downlinks/play.sh) builds the real programs to scale: 40 nodes, two groups and four peers each, on links of 145 to 170 ms. These ran in virtual time, so processors cost nothing, and clients are beside their nodes.
Each cell is one run's p50 and p99 wait, in seconds. Every promise held.

| A second; line | Gossip | Downlinks |
|---|---|---|
| 104; 100 Mbit/s | 1.93, 2.59 | 1.74, **2.35** |
| 104; 20 Mbit/s | 2.02, 2.69 | 1.87, **2.48** |
| 1,000; 100 Mbit/s | 2.19, 2.87 | 2.02, **2.53** |
| 1,000; 20 Mbit/s | 2.24, 2.90 | 2.07, **2.56** |
| 105; 20 Mbit/s; half of the aggregators killed | 2.07, **2.76** | 1.96, 3.00 |

In the last run with downlinks one block came a second late, as when a first rank has just died. The other run had no such round.
At the peak a median node sent and received about a tenth more.

On real processes, with 320 transfers a second and all 40 nodes on five cores, gossip gave 2.33 and 2.99 s for 0.071 core a node, and downlinks 2.27 and 2.94 s for 0.076.
The median block's oldest transfer was 190 ms younger. But the three blocks of one proposer, and a few others, gained nothing, and we did not find why.
The model overstates the cost, since one node in seven aggregates, and with four neighbours no gossip of certificates is saved.

## At 3,200 nodes

These are the real routers on simulated nodes, one seed each, with links of about 160 ms.

`simulate votes --link-min 140ms --link-max 180ms --slots 22 --warm-rounds 12 --block-bytes B --uplink-mbit U` gives the time from a proposal to its finalization at each node, as p50 and p99 in ms.

| Block; uplink | `--downlinks=false` | As built |
|---|---|---|
| 15 KB, whole at 104 a second; 100 Mbit/s | 1,755, 1,905 | 1,460, **1,496** |
| The same; 20 Mbit/s | 1,900, 2,050 | 1,747, **1,798** |
| 6.5 KB, compact at the peak, if its transfers were there; 20 Mbit/s | 1,809, 1,970 | 1,569, **1,612** |
| 15 KB; 100 Mbit/s; 30% of hosts swallow and forge | 2,312, 2,457 | 2,046, **2,200** |

`simulate transfers --nodes 3200 --origins 3200 --link-min 145ms --link-max 170ms --block-every-ms 750 --hubs 48` gives the p99 from submission, in ms, over 3 to 5 s.

| | To a block: no hubs | 48 hubs | Until two thirds of the pools hold all of that block: no hubs | 48 hubs |
|---|---|---|---|---|
| 104 a second | 1,290 | **1,120** | The block is whole | |
| The same as 30% of nodes die | 1,570 | **1,500** | | |
| 350 a second, at which nodes are as busy as at the peak | 1,380 | 1,200 | 1,965 | **1,800** |

| By itself | Gain in the p99, ms |
|---|---|
| Blocks through aggregators, on 100 and 20 Mbit/s | 285; 170 |
| Informants | 110 |
| Hubs | 170 |
| A group's part of a quorum sent at once | 75 |
| A busy node rushing its rare own transfers | 60 to a pool, 25 to a block, and none until the block is whole |
| A backup whose first rank is absent gathers too | Not measured |

**By arithmetic the p99 is then 3.0 s at 104 a second, and 3.2 s at the peak,** on 100 Mbit/s, with 35 ms to build, a client's round trip, and no queue for a processor.
A client that must first connect adds 0.3 s, and so do lines of 20 Mbit/s at 104 a second. Either misses the 3.0.

## What lost, or was not built

- **Sums every 20 ms** gained 96 ms, and every 40 ms 68. The first took an aggregator from 0.056 to 0.072 core, and costs more the more scattered the votes are. One extra sum, at the moment when it is enough, took 0.061. A second gained 15 ms more.
- **Thin gossip alone.** With four neighbours told and no more, some node missed a finalization, and waited a whole block for the next. Now one whose informant is late asks its neighbours.
- **Transfers through the consensus processes** would need two new calls on the engine, and aggregators could not tell junk from payments. A hub is only one more source for the gathering that existed.
- **Sending a compact block's youngest transfers with it.** At the peak the block now comes some 250 ms before they do. They would be about 25 KB, by arithmetic, which loses on 20 Mbit/s.

Two limits remain unmeasured. A proposer's connections to aggregators are new, so with packets of 1,500 bytes a block of over 14 KB needs a second round trip of TCP's slow start.
And a node whose aggregators all fail can miss a certificate, about once in a hundred by arithmetic, and then waits for the next.

## Every timer on the way

| Where | Idle | Under load |
|---|---|---|
| The API, to check signatures together | Up to 2 ms | The same |
| The entry node's beat | None | Up to 100 ms, or 50 to a proposer, if it has over one of its own a second |
| A hub's or another source's beat | None | Up to 50 ms |
| Other relays' beats, and held reads | Up to 100 ms a hop, which only a compact block waits for | The same |
| The proposer's turn | The pace of blocks | The same |
| Handing arrivals to the mempool, to build or fill a block | None | Up to 50 ms |
| A compact block's next look | None | 25 to 225 ms, by how many are missing |
| A group's sum | None, for its part of a quorum | 80 ms if that is not enough |
| Votes, certificates, calls on the engine, and the receipt's release | None | None, but for a pause from 10 ms up if a payload's parent has yet to come |

The kernel may end each of these up to 4 ms late.

## A node's cost

`peak`, cut to 50 s and 200 MB, took 0.15 core a node, and 0.16 under `perf`, where 0.11 is wanted. The profile is flat. Sockets, streams and the two routers take about 0.03, and the scheduler 0.016.
No part of those is over 0.007. Only the gossip of certificates was cut, and only among many hosts: in `simulate votes` a median node's messages fell from 44 a second to 33, over 50 slots.
