# Under pressure

## The problem

[tight-handoff](../scenarios/tight-handoff.toml) gives 64 nodes 8 cores, so each has 125 thousandths of one. It collapsed some 20 s into the load, while blocks were still mined, and its p99 was about a minute.
[The last attempt](the-switch-on-full-processors.md) found a flat profile. This time `perf` sampled every core, kernel included ([profile.sh and account.py](../experiments/starve)).

Two AMD EPYC machines were used. One has AVX-512 IFMA and was shared and very busy. The other has none, and was otherwise idle. Unless it says otherwise, a figure is one run, in thousandths of a core for the mean node.

**A mining node never knew that it was short.** Its only sign was a slow payload, and there are none before the handoff. So it kept every habit that buys a short wait with processor time, when nothing could become final anyway.

## The sign

A starved process uses as little as an idle one. But Linux counts how long each thread was ready and had no core, in `/proc/self/task/*/schedstat`.

| Waited for each second run | Engine | Consensus |
|---|---|---|
| No idle time | 9 to 13 | 10 to 15 |
| A quarter idle, with six nodes to a core | 4 to 5 | 5 to 6 |

[Pressure](../internal/platform/tuning/pressure.go) begins after two seconds above 5, and ends after ten at 2 or less. The first bars were 3 and 1. We raised them, by argument alone, so that three nodes to a core should stay below.
Reading the counts takes 0.2 to 0.4 in each process. `/proc/pressure/cpu` is one read, but speaks for cores that the node may not use.

## What a node does without

Nearly all of these went in together, in three batches. So the gains are those of the profile's rows, between runs that also differed otherwise, and none is a controlled pair.

| Habit | Under pressure | The rows, before and after |
|---|---|---|
| Gathering huge pages. It fell just where the collapse began, and fresh pages are dear in a virtual machine | Not done | 9 to 11 for a minute and a half; 0 |
| With up to 32 hosts, each vote goes to every node | To four aggregators, who answer everyone. The first payload's still go direct | Consensus: 35; 23 |
| An unanswered vote goes to twice as many after 3 s, and then to all | After 6 s | 13 of 44 nodes had reached the last step at the switch |
| A round of over 2 s is overdue, so each node offers its block to every peer. Backups race with the first proposer | 1 s of slack | 11 offers a second before, and three rival first payloads. One payload in each of the four later runs that we read |
| The relay beats every 150 ms | 300 ms, and 600 while blocks are mined. It waits for a mined block or a template | 23 messages a second while mining, and 65 after |
| Miners take transfers that peers still lack, and stop after half a block time | Only what has spread, for a whole block time | Not measured |
| Each sibling is executed, and undone for a better one | A node that does not mine waits 1.2 s. The best goes first, pressure or not | State and import: 38; 27, together with a cheaper state |
| A late rival terminal block is executed just before the first payload | Only if a payload names it | Not measured |
| Each client's transfer has its own sync | One in 250 ms | About 1 to 2 |
| Statuses, the syncer's looks and the poll of settings | 2 to 25 times as seldom | 6; 3 |

A returner also keeps its second core for as long as it fetches, and not only for 30 s. That was not measured.

## The steps

| Code | Machine; nodes on cores | Result |
|---|---|---|
| Before | No IFMA, three side by side; 64 on 8 | Collapsed within 20 s. No terminal block in 227 s |
| Without huge pages; and with slow beats and held reads too | The same | Both collapsed as soon |
| The first batch: the sign, votes, syncs, statuses | Busy; 64 on 8 | Held for 35 s, until three rivals of 13,000 transfers came |
| The second: long beats, blocks first | Busy; 48 on 8 | p99 10.7 s, with three rival first payloads |
| With slack | The same | 7.4 s |
| About the same | No IFMA, but its host withheld a fifth; 64 on 8, twice | Both collapsed |
| With slack | No IFMA; 64 on 11, and on 13 | 8.5 and 7.2 s. A node took 137 on 11 |
| With the wait for siblings, and cheaper signatures and seals from other work | No IFMA; 64 on 8 | 10.7 s. A node took 111 while mining and 114 after |

Three runs at `d3be4d46` had p99s of 12.15, 7.96 and 8.41 s, and first receipts after 6.58, 4.84 and 5.29 s. [Three more](#three-more-runs) followed.
All had the cheaper signatures and seals, **so the collapse was not shown to end without those.**

## What failed, and wrong guesses

- **Slices of 20 ms for the engine,** by `sched_setattr`, to keep its caches warm. Side by side an engine's rows were the same, within the noise of a collapse.
- **We thought that one cause would do.** The huge pages looked like the trigger, and without them nothing changed.
- **A frugal node at first passed each certificate to two neighbours,** whoever had sent it. With aggregators that were not frugal, four nodes of 64 then never had it. Now only one from an aggregator is passed on thinly.
- **Group commit at first delayed every call.** With pressure forced on, that lost a race in a test of real processes, as far as we can tell. A lone client's sync no longer waits.
- **No throttle while mining.** By arithmetic, 50,000 refused merchants who ask every 4 s cost a node 30, and a backlog in its mempool less. A legacy node may not refuse at all.
- **No shared seals for a returner's mined blocks.** A minority's fork could then hide a wrong root, which would stop the node when it was undone.

## Where the time goes

This is the run of 10.7 s without IFMA, for the 55 s after the terminal block.

| Work | Took | Floor | From |
|---|---|---|---|
| The state | 17.5 | 12.7 | Its cost at 10,000 a second |
| Ed25519 | 13.1 | 12 | It is arithmetic |
| The mempool, its log, and filling blocks | 13.0 | 6 | As the state |
| Clients' calls, with 110,000 look-ups of mined transfers | 11.9 | 3 | A guess: 25 µs a call |
| Sockets, libp2p and gossipsub | 13.3 | 5 | 100 messages at 48 µs |
| Importing and building | 10.2 | 4 | A guess |
| Scheduling and garbage | 12.1 | 3 | A guess |
| BLS and voting | 6.5 | 5 | Four pairings a round |
| Routing transfers | 5.5 | 3.7 | As the state |
| The engine API, catching up, the rest | 10.3 | 2 | A guess |
| **Sum** | **113** | **56** | |

| Seconds from the terminal block | The first node | Half | The last |
|---|---|---|---|
| Has executed it | 0.7 | 2.2 | 4.0 |
| Has executed the first payload | 3.7 | 5.5 | 6.6 |
| Calls that final | 7.5 | 8.0 | 8.5 |

The cores were under 2% idle for the 20 s after it, and 2 to 22% otherwise.

## What stands in the way

**The must of 6 s is missed, and so is it in the steady state,** where the p99 is 6.5 to 6.8 s.

- A link takes 316 to 791 ms, so the aggregators' hop costs each of the two votes 0.45 s, and blocks then queue for their parents. Direct votes would save about 1.5 s, and cost some 15 that a node does not have.
- All nodes execute a block at once, eight to a core. So 4,000 transfers take over a second however idle the cores otherwise are, and the switch has three such blocks in a row: the terminal block's parent, itself and the first payload.
- The margin is a tenth. A host that withholds a fifth still brings the collapse, in which each block's search of a mempool of 100,000 took up to 23.

**The first run at `d3be4d46` broke `live` eight times,** and its report was not kept. Every transfer was finalized, so we suspect the check that a legacy node takes each transfer.
A later run on the busy machine did not repeat that, but its nodes answered 960 calls with `busy`, nearly all after the second that a call may wait for its turn. A longer wait would mostly turn those into clients' timeouts, so we left it.

Next we would try a cheap mode for the 34 nodes without validators, with no relay and no signatures under a notarization. That might save them 35 each, which would pay for direct votes.

## Three more runs

These are at `5e0e7dd1`, without IFMA, on 11 cores of 32. [Four lighter rehearsals](datagrams.md#three-runs-each) had the others.

| | First | Second | Third |
|---|---|---|---|
| The host withheld, of the nodes' cores; of the lab's | 2.5%; 9.7% | 0.03%; 0.1% | 0.1%; 0.4% |
| p50; p99, s | 5.32; 8.72 | 5.33; 9.79 | 5.43; 10.84 |
| p99 in the steady state, s | 6.80 | 6.88 | 7.10 |
| The first receipt, s | 5.10 | 3.92 | 6.90 |
| `busy` answers, from all nodes | 19,516 | 114 | 1,352 |
| First offers to a legacy node: taken; unanswered; `busy` | 8,317; 711; 5 | 8,606; 0; 0 | 9,454; 0; 0 |
| The slowest of those, s | 2.5 | 1.0 | 1.6 |
| Promises | **`live` broke five times** | Held | Held |

**The breach was a refusal, and no wrong answer.** All five read like this one, four of them for node 1 and one for node 6, between 65.5 and 61.5 s before the terminal block:

```text
legacy node 1 refused transfer de90f171 as busy at terminal-64.3s, though it had an upgraded peer
```

Each was a 429 with `Retry-After: 1`, which came 1.3 to 2.0 s after the call. The merchants went to other nodes, and all five transfers were finalized.
That fits [the second that a call may wait for its turn](../internal/execution/httpapi/admission/call.go), as we had suspected. The record keeps only the code, so the exact refusal is inferred.
The check does not count the 711 offers that got no answer in time, so a longer wait would pass it and help nobody.
