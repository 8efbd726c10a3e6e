# The switch on full processors

## The problem

On 3,200 nodes at 1,000 transfers a second, `70e3f0b2` had a p99 of 12.3 s, and the slowest transfers were all sent in the first 3.3 s after the terminal block.
[tight-handoff](../scenarios/tight-handoff.toml), with an eighth of a core a node, took 72 to 101 s. An engine cost 1.9 times as much while blocks were mined as afterwards, and only 60% of the mining counted.

All figures are from an AMD EPYC with AVX-512 IFMA. Unless it says otherwise, the machine was shared and very busy, so that the same work took up to twice as long from one run to the next.

## Upkeep that grew with the blocks that are not final

Nothing is final for years before the handoff, so whatever waits for finality is paid for all that time. The mempool had five such costs. The first was known, and each of the others showed only once the one before had gone.

| Cost | Found by | Remedy | Gain by itself |
|---|---|---|---|
| An orphan stayed on the shelf until it was final, and the sweep looked up 4,096 rows a second | Profiles of 3,200 nodes | Delete it once it is mined again. A reorg shelves only what its new blocks lack | 84 thousandths of a core |
| Orphans that waited in the pool were looked up each second | `perf`, on 36 nodes | Pass over those that have places | 15.5 thousandths, to under 1 |
| A review asked about 1,024 mined transfers in order to shelve ten | Hours in virtual time | Ask about as many as are shelved | With the next, 3.3 million allocations in 20 minutes became 1.0 |
| The lap looked at each mined row eight times in its life, to find the expired | The same | Delete from the front, and stop at the first that lives | |
| Each hour, as a time aged, a lap looked at every row | The same | That lap covers only the expired | The worst 20 minutes, 1.02 million to 0.87 |

The eight looks were our own first remedy: a lap paced by the chain's time. It was constant for each transfer, and still doubled the cost of a busy node. Rows are in the order of their blocks, so no pacing is needed.

Deleting an orphan that is mined again has two traps.

- The chain shows a block for a while after its transfers have been shelved, so they seem mined again at once. The sweep deletes none until the pool has heard of the move.
- The new block may not be on disk yet, and a power cut would then lose both. The sweep syncs the chain first.

`longmining_test.go` mines for three hours with a reorg every 40 s, and counts allocations, which do not depend on the machine.

| An engine whose own clients send | Each 20 minutes of mining, thousands | After the handoff |
|---|---|---|
| One transfer in 50 | 335 to 342 | 335 |
| Every transfer, with a pool of 20,000 | 399, 557, 667, 841, 827, 867, 855, 840, 818 | 385 |

The second still rises for an hour, since beyond half a pool of its own a mined transfer is shelved, and deleted an hour later. That is two look-ups for each, and the test leaves out HTTP, which costs more.
With the default pool it begins at 28 transfers a second from a node's own clients.

We read the engine's other periodic work too: the chain's upkeep, snapshots, the syncer, statuses and the forks in memory. Each is bounded by a constant or by what changed. The queue of deposits is hashed again by each block that adds one, up to its limit.

## The first rounds

| Idea | Outcome |
|---|---|
| Build and execute the first payload beside the turn | Done, and for miners' templates too, which held up imports for up to half a block time. A change of settings now waits for such work, since the deposit block decides what a transition block hands over |
| Store a late rival terminal block unexecuted | Only once the head is a payload. Before that either rival may be named, and putting one off would move its execution into the first round on half of the nodes. So it is executed, but beside the turn |
| Do not index mined blocks at the first finality | Done. It read up to 32,768 transfers before it woke the first caller |
| Mine the terminal block empty | Not tried. It spreads sooner, but its transfers go to the first payload, for which everyone waits |

Tests show that each wait is gone. We could not time them one at a time: two runs of nearly the same code on 36 nodes had their first finality at 3.0 and 11 s.

## Why mining does not count

If miners take `d` to begin on a new height, and a block takes `T` = 1.5 s to find, `T/(T+d)` of the mining counts. So 60% means that `d` is a second, and [the links alone](stopgaps.md) give 0.7 s, or 68%.
On 32 nodes, 50 of 74 blocks counted, which is that 68%. The rest comes from full processors, and from filling a block at each hop.

We expected much from leaving out of templates the transfers that have had no time to spread ([the patch](../experiments/spreadonly/miners.patch)). One run each, on 32 nodes:

| | Filling a block, mean | Found only at a later look, or at peers | Blocks that counted | First receipt | p99 |
|---|---|---|---|---|---|
| As it is | 40 ms | 3,679 of 4 million | 50 of 74 | 2.96 s | 4.17 s |
| Only what has spread | 19 ms | 18 | 51 of 72 | 3.55 s | 4.40 s |

It gains some 20 ms a hop, and leaves a second's transfers more for the first payload. We left it out.

A starved network also mines empty blocks: half of them in one run, and nearly all in another. The backlog then meets the first payload. A miner used to finish its template on the old parent before it began the next, and now abandons it. That gain was not measured.

## A node that upgrades late

On 12 nodes, undoing 18 shadow blocks of 70,000 transfers took 2.3 s of a return of 22 s, and the sweep then took 0.65 s of processor time more. The rest was fetching the real chain.
Blocks are now undone in runs of 16,384 transfers, with one pass over the state, one commit and one sync. A benchmark undoes 120,000 transfers in 0.8 to 1.0 s of processor time, and took 1.0 before, so what runs save is three quarters of the syncs. The undo overlaps the four seconds in which the consensus process finds its peers.

## The lab

A single call cost the merchants some 200 µs, most of it in handing the call between the three goroutines of `net/http`. They now write and read on their own, and a test compares the bytes.
Side by side, three times, they took 0.60, 0.48 and 0.38 of a core, against 0.78, 0.69 and 0.55.

## The result

**`tight-handoff` has not passed.** These are all the runs, of it and of copies with fewer nodes and a shorter time of mining.

| Nodes; their cores | Code | Machine | p99 |
|---|---|---|---|
| 64; 8 | The first remedy alone | Very busy | Collapsed while mining. Nothing was final for 59 s, and the checks failed |
| 36; 8 | The same | Busy | 4.35 s |
| 36; 8 | Also building beside the turn | Very busy | The first finality came at 11 s |
| 44; 8 | All of the above but the lab, and a cheaper state | Very busy | 5.2 s for the first five seconds' transfers. It then fell behind, and later ones took 25 s |
| 32; 9, with 200,000 accounts | The same | Busy | 4.17 s |
| 64; 8, two networks side by side | `b139332d`, with the throttle and the new pacing | Otherwise idle, **without IFMA** | Both collapsed while mining, and were ended after 270 s with nothing final |

The last machine never played `70e3f0b2`, so that row shows no gain and no loss.

**What stands in the way is a node's whole cost.** On the busy machine 44 nodes took 121 thousandths of a core for the engine and 32 for the consensus process, where 64 have 125 for both.
No part of the engine is large any more:

| While blocks are mined | Thousandths |
|---|---|
| Importing blocks, with the state | 27 |
| Relaying and admitting transfers, with their sockets | 30 |
| Clients' calls, three for each transfer, with the mempool's syncs | 22 |
| Gathering huge pages, once | 7 |
| Filling compact blocks; templates; the mempool's upkeep | 3.5; 2; 2 |

Once the nodes are short, calls go unanswered for 2 s, and merchants send them again: 10,000 a second in the first run. Templates come late, so nearly all blocks are empty, and the backlog only grows.
That run had no throttle. The last two had, but while blocks are mined it acts only at its longest backlog, and we have no profile of them. We would look there next, and at the 30 to 45 thousandths that empty beacon blocks cost.

## Against the last release, on a quiet machine

`c3058f3c` and `70e3f0b2` took turns, three runs each, on an AMD EPYC without IFMA, with `tight-peak` on other cores beside them. [Performance](../docs/performance.md#when-nodes-fail-or-run-short) has the figures.
**No gain on `tight-handoff` is shown.** Two of our runs finished and none of the release's, but those two mined for less time: at least 136 s, against 152 to 217 in the rest, where 100 are planned. The first receipt came no sooner.

The four runs that were stopped printed VOID, and most promises as broken. Their chains were never read, which probably explains that, but their logs were not kept, so they say nothing of safety either way.

What stands in the way is that the median node used 0.123 to 0.126 core, which is all that it has, and the profile is flat: importing blocks took 13 to 19% of an engine, and the relay 12 to 16%.
With IFMA and a third of a core, on [3,200 nodes](where-the-time-goes.md), a node that does not mine needs about 0.12 while blocks are mined. So this scenario needs a cheaper node, or a throttle that acts before the handoff.
