# A node that lacks transfers must get them faster than the chain uses them

## The problem

Three faults had one cause. [A returner never served](bugs/overload-1-a-returner-never-served.md) while a load lasted, and [finality stopped](bugs/overload-2-finality-stopped-after-a-flood.md) with all stake up after an outage in a flood, or after a cut.
A node asked each peer for 512 transfers in a round trip, dropped its progress after 9 s, and meanwhile fetched the same block whole. One quick small block then gave the next all the room.

## What each change gained

Real runs had two shared AMD EPYC cores for the nodes and one for the lab, on a machine with a load of 30 to 40. Every run is listed. Each row adds to the one above, and figures are seconds.

| | A returner serves: virtual | Real | After an outage, the longest gap in finality; the p99 of new payments: virtual | Real | After a cut, the longest gap |
|---|---|---|---|---|---|
| `b180da5f` | Not under load | Not under load | 10.3; 15.2 | 16 to 26; 21 to 30, measured earlier | 25.6 |
| No lagging | 32.1 | | | | |
| All is asked for at once, under one budget | 34.5 | | 4.4; 7.0 | | 8.2 |
| The room, and spare uplink | 26.3, 25.8 | 42 | 3.8; 6.2 | Not traced; **15.1**. 7.9; **16.8** | 3.1, 3.6 |
| The room grows slowly after a stall | | 34, 39, 39 | 4.7; 7.1 | 5.2; 7.8. Two more were not traced, and had p99s under 14 | 3.3, 2.8 |

The first two columns are `return-under-load`, and the next two `outage-in-a-flood`, both in scenarios/virtual. In the last, a host with 60% of the stake takes 80,000 payments with memos while it is cut off from six others.
Real returns are timed to within 5 s. Other fixes came in between the last two rows, and one of those has a node that is cut off take fewer payments.

Some more runs of that cut took fewer than the 80,000, most of them on two cores in all:

| | Payments, thousands | The longest gap, s |
|---|---|---|
| `b180da5f` | 69 | 30.6 |
| All changes but spare uplink | 74 | 7.4 |
| All changes | 77, 48, 48, 48, 42 | 3.1, 2.6, 3.7, 4.1, 2.8 |
| Only the holder is upgraded | 48 | 3.1 |
| Only the six others are | 80 | **8.3** |

## Lagging: half of it pays

A node that kept lacking finalized blocks left the relay, asked its engine for no transfers, and executed final blocks without their signatures. [We had found no gain from that](a-lagging-node.md), and deleted it all.

The first two parts were the trap, and are gone. Only a node that is far behind now leaves the relay.
But `TestANodeWhoseEngineKeepsLaggingServesNoStaleHead` then failed, since its slow engine served too few heads:

| Statuses with a head, in each run | |
|---|---|
| With lagging | 26, 28, 26, 25, 27% |
| With none of it | 5, 8, 5, 4, 2% |
| **Only a slow engine takes final blocks on the quorum's word** | 30, 21, 27, 25% |

So that part stays, and goes only by the engine.

`tight-peak` was cut to 16 nodes on two cores, and to 90 s:

| | p99, s | The slowest returner, s | MB a node |
|---|---|---|---|
| `b180da5f` | 5.35, 6.61 | 14.5, 14.4 | 358, 358 |
| The same with tracing | 5.83 | 14.0 | 369 |
| With tracing, and all that is described here | 5.35 | 15.2 | 371 |
| With no tracing, and with other packages' fixes too, in turn with the first row | 6.31, 6.30 | 15.0, 15.0 | 377, 381 |

## Asking for all of it

A question has up to 8,192 places, on `compact-request/2`. What is missing is shared among the peers at once, and one that has delivered takes over from those that are silent or slow.
A peer that lists only `compact-request/1` is asked for 512, and is served as before.

**A larger queue for answers** was the obvious way to serve such questions, and would have let each stranger hold three times the memory. The server instead makes the next answer when the last has left the queue.
The bound is as it was, the oldest block goes first, and an asker can withdraw what it no longer needs.

Progress is kept by one rule: each 512 transfers earn a timeout. That puts off a batch's deadline and a reconstruction's end, and a trickle earns next to nothing.

## One budget

We did not make questions wants of [the fetcher](../internal/platform/fetch/doc.go). Its patience is a slot where a hedge takes 0.5 s, and it would lower the score of a peer that only lacks the transfers.
Instead there is one order. While finalized blocks are lacking, ranges have the fetcher's budget, and fetches by hash and questions get the room that is left. Among compact blocks the oldest goes first, and second requests wait while answers are coming.

These are blocks a round trip of 0.6 s apart, for a node with an empty mempool and eight peers that have them, in virtual time. There were two runs of each.

| Line, Mbit/s; blocks | Copies sent: no budget | With it | The last is whole after: no budget | With it |
|---|---|---|---|---|
| 100; six of 5,000 | 1.52, 1.62 | 1.00, 1.00 | 4.0, 4.0 | 3.9, 3.9 |
| 12; four of 16,000 | 1.38, 1.79 | 1.22, 1.26 | 10.1, 14.6 | 9.7, 10.1 |
| 6; six of 4,000 | 2.06, 2.12 | 1.21, 1.24 | 10.5, 11.2 | 7.6, 7.8 |
| 3; five of 3,000 | 2.79, 2.99 | 2.43, 2.58 | 12.3, 15.6 | 12.9, 12.9 |
| 2; eight of 1,200 | 3.37, 3.42 | 3.22, 3.82 | Four given up, twice | Four, three |

So it does little where one answer takes longer than the silence that shows a free line. Counting needless answers too, and putting off every later batch, made the fourth row 1.9 but the second 11.2 s. It was not kept.
What putting fetches by hash under the budget gains by itself was not measured.

**The price.** A proposer that sends 700 transfers a second of a block that it never completes can put off the fetch of that block for 6 s, where it could for one slot. It can hold later blocks that lack over 512 for as long.

## The room

[The room](room-in-seconds.md) still goes by the best of three rounds, so that hostile proposers cannot shrink it. Four things are new.

- A quick block that is not full restores all the room only after 15 rounds with no full or slow one.
- A block that filled half of the room and took twice too long halves it at once.
- A block that was made during a slow round, and so looks quick, shows nothing.
- After a stall the room starts at 4,096. For 32 rounds it grows by a quarter at most, and falls at once.

**Wrong guesses.** At first a quick small block only kept the room. On slow links a node that had seen three slow rounds then stayed at 2,271 while others' blocks of 3,900 were quick. Such a block now vouches for twice its size.
And we thought that starting small after a stall was enough. But a returner's full block of transfers that had spread was quick, so the holder's next had 16,384, and took 5.7 and 8.5 s. Hence the slow growth.

**The price** is a slower drain. In virtual time the backlog of `outage-in-a-flood` was gone at 67 s, against 58 with the old room and 68 with `b180da5f`. The slow growth added 2 s on real nodes.

## What stands in the way

**A returner takes 26 to 42 s, and the aim is 15.** Ranges come at 19 Mbit/s on a line of 100, while the chain grows by 8.5.
Each is a new stream with a window of 256 KiB, so a block of 800 KB takes three round trips, and a peer serves eight at once. Letting a peer have 8 MB on order, and not 4, changed nothing: 25.6 s against 25.8.

**On 12 Mbit/s with CUBIC and round trips of up to 1.6 s, a node that was paused for 14 s still does not come back** while 1,000 payments a second last.
Questions are no longer the cause. Its peers queue the relay for it meanwhile, and after a loss each connection carries about 0.5 Mbit/s. So stale transfers took 4 to 5 Mbit/s for 30 s after it had left the relay, and ranges got 1.
A trial in which a node relays nothing to a peer that has been silent for 2 s brought it back after 36 s. With the fetcher's short queue off as well it took 48, in a run whose load fell short.
That trial cannot stay, since a sound peer may have nothing to say. The relay needs to know how much each link has yet to deliver. [It now does](narrow-and-jittery-lines.md).
