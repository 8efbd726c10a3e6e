# A cheaper engine

## The problem

[tight-handoff](../scenarios/tight-handoff.toml) had a p99 of 7.5 to 21 s at `b180da5f`, and no trial of coordination mended it. [Pressure](pressure.md) had found a flat profile.
So we looked for what makes all of its rows dear at once, and then took the few rows that stood out.

**The method.** 24 nodes on 3 cores, which is the scenario's eighth of a core each, with the lab on a fourth: 4 miners, 12 hosts, 2 million accounts, 1,000 transfers a second, 45 s of mining and 30 s after it.
The machine was a shared Xeon with IFMA, under KVM. Like programs differ by a tenth between runs, so each run gave different programs to the nodes of one network, as [beside.sh](../experiments/follower/beside.sh) does.
Figures are thousandths of a core: the kernel's count for whole processes, and `perf` for rows. They compare only within a run. Each is the median of three to twelve nodes that do not mine, unless it says otherwise.

## Where an engine's time went

At `196f6690`, over both eras. Clients' calls are 2.7 times what they are among 64 nodes.

| Work | Thousandths |
|---|---|
| Clients' calls, with their lone signatures | 20 |
| The state: 7.5 for leaves and buckets, 1.5 for the tree, 1.5 for drafts, and the commit | 13.6 |
| Sockets, libp2p and the scheduler | 12 |
| Relayed signatures | 7.4 |
| Checking, storing and indexing blocks, with Pebble's flushes. Spare copies are 0.55 of it, and syncs 0.5 | 7 |
| The mempool | 6 |
| The relay | 5 |
| The collector | 4.5 |
| Filling blocks, the engine API, statuses and the rest | 10 |
| **Sum** | **85** |

A miner took 109, of which the state was 28. We had suspected reorgs and the mempool's return of undone transfers. Neither reached 0.3.

Most rows are misses of the processor's caches. A random read of 256 MB took 253 to 293 ns in small pages, and 151 to 155 in huge ones.
**No node had a huge page.** They were gathered from 30 s after a start, and never under pressure. Nor was the program's code in any, though [an earlier machine](node-cost.md#without-ifma) had put it there unasked.

## Huge pages

The first three quarters of the heap's ceiling are now marked for huge pages before they are touched, and the code is gathered at a start. Gathering remains for the rest.
The mark [is lifted while there is no pressure](bugs/huge-pages-kept-a-nodes-peak.md), which came after these figures.

| Run | Program | While mining | The 26 s after the terminal block | Both |
|---|---|---|---|---|
| 1 | Before; the heap | 72; 74 | Not measured | |
| 2 | Before; the heap | 77; 79 | 96; 88 | 85; 83 |
| 3 | Before; the code and constants; the heap; all | 79; 78; 75; 73 | 104; 94; 88; 90 | 88; 86; 78; 80 |
| 4 | Before; **the code and the heap**; the constants too | 76; 76; 77 | 96; 85; 88 | 85; 80; 82 |
| 5 | Seven nodes at 7,000 a second: before; all of this entry | | 258; 222 | |

The consensus process took 26 and 21 in run 2, 28 and 22 in run 3, and 29 and 24 in run 4. That overstates its gain, since hosts take 5 more than other nodes and were not dealt evenly.
In run 5 the old engines were gathering, which was three fifths of the difference. **A node that has run for minutes without pressure had most of these pages already,** and gains only those of its code.

**What it costs.** A huge page that the virtual machine has given back to its host takes about 4.5 ms to fault in. That was 0.15 s at a start and 0.3 s as the heap grew, where small pages took 0.08 for that growth.
It is why nothing is gained while mining above, and in a copy with only 36 s of mining it took 6 thousandths from the switch itself. Gathering the same heap took 0.4 to 0.7 s.
An engine below its ceiling is 5 to 16 MB larger, and the consensus process up to 10. In run 5 the peaks were 325 and 323 MB.

[Earlier](down-the-profile.md) this was turned down because a fault may wait while the kernel compacts memory. That is still so, for about 120 faults in a heap's first growth. We did not measure it: this machine never had to compact.

## The rows

| Change, by itself | Its row before | After |
|---|---|---|
| A miner's template leaves its parent's buckets in the cache. The block that won had found nearly all of its tips stale, and read them from the files | Reading buckets, in a miner: 4.2, in an earlier run | 1.2. A miner's state went from 26.5 to 22.3 |
| A sealer fetches its tips in short loops, so that the misses overlap | 0.75 | 0.43 |
| One transfer is read from a stored body with one iterator, and two parts in place of three. The first finality asks that for every mined transfer | 0.81 | 0.65 |
| A body is encoded once, for the store and its spare copy | Storing, at 7,000 a second: 4.5 | 3.6, with huge pages |

## What failed

| Idea | Seen |
|---|---|
| Gathering under pressure too | 79 against 72 while it lasted |
| `SCHED_BATCH`, with slices of 10 ms | 69 against 72, and 83 against 85. With every node so, the p99 was 8.1 s, where runs without had 6.4 to 8.7 |
| [Reading ahead](../experiments/cheaper-engine/reading-ahead.patch) in the relay and the mempool | Their rows fell by 0.3 and 0.15, of 7 together |
| A build guided by profiles of 400 nodes | 82 against 81. We now know why it lost before: under it `wire.Sum` and `sha256.Sum256` allocate, which cost about 3 |
| Under pressure, [the first payloads take only what has spread](../experiments/cheaper-engine/first-payloads-spread.patch) | On 26 nodes a p99 of 10.6 s, against 9.8 and 10.7. The wait for transfers fell from about 1,100 ms to 220, and the other stages grew |

## What stands in the way

Whole networks of 24 nodes had p99s of 6.4, 7.5, 8.1, 8.7 and 7.4 s in the trials of huge pages and of `SCHED_BATCH`, and 6.3, 6.3 and 9.1 once every node had huge pages, the last with half on the guided build. That shows no gain by itself.

Nor do these, of the same 24 nodes with 100 s of mining and 40 after it. They ran in turn, beside other work, and every promise held.

| | p99, s | A node, whole run | Its MB |
|---|---|---|---|
| With this entry, and the day's other work | 6.50; 9.89 | 95; 102 | 418; 427 |
| `b180da5f` | 7.41; 6.66 | 104; 101 | 404; 404 |

**So 0.7 of `b180da5f` is not shown.** The run of 9.89 s mined for 20 s longer, and its cores were still full half a minute after the switch.

- **Two more nodes make it 10 s.** The cores are full for 10 to 20 s after the terminal block: its own execution, a first payload of 4,096, and an answer for each mined transfer all come then.
- **With time to spare it is still 5 to 5.5 s in the steady state.** At the switch a payload takes about 1 s to be heard, 0.3 to 1.4 for the transfers that voters lack, 0.1 to 0.2 to execute, and 0.7 to 1.1 for each vote. So a free engine would not reach 4.5.
- **No row is left above 1 thousandth that a local change would remove.** Signatures are near [their floor](vector-signatures.md). A leaf's `pread` is 1.5 here, and 6% of an engine on 2 GB. Mapping the files would spare most of it, but would count them as the node's memory.
