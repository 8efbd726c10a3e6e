# Young transfers, and parity in parts

**Problem.** On 3,200 nodes a voter heard a block 360 ms after its signing, and had it whole at 590 to 690. On 400 nodes in packets of 1,500 bytes
it waited a whole round trip for nearly every block: 440 ms, at each of four hosts, though [parity](parity.md) came for nine blocks in ten.
We expected one cause, that gossip is slower than the block. There were three, and the first gained nothing until the second was mended.

| Cause | Remedy |
|---|---|
| A block's youngest transfers take four hops of gossip | [Hubs carry them down](../internal/execution/txgossip/plumtree/carry.go) |
| Parity comes just after the first look in the mempool. Unless it sufficed at once, the host slept for 225 ms | Each part times the next look again |
| A block and its parity are 22 KB, and a proposer's connections are new, so TCP sends 14 and waits | [Three parts](../internal/compactblock/parity.go), one through each of a group's aggregators |

## What each gains

[`way.sh`](../experiments/carryingdown/way.sh) sends one block through the real gossip, exchange and parity of 3,200 nodes, whose mempools fill as the real routers fill them.
Links take 162 ms, the load is 1,000 a second, and a tenth of the nodes are starved. The mesh, processor time and repair are modelled. Each cell is the mean of four seeds, in ms from the signing.
The block is heard at 358 in every row.

| A calm block of 770 | Lacking at first | Whole | The median vote | A quorum has voted |
|---|---|---|---|---|
| Before, on the first pools | 105 | 582 | 646 | 665 |
| The look alone, on those | 105 | 504 | 569 | 592 |
| Carrying alone | 95 | 590 | 655 | 672 |
| The look alone | 133 | 542 | 632 | 648 |
| The look, and carrying up to 600 KB/s | 94 | 482 | 553 | 583 |
| The same, up to 1 MB/s | 82 | 459 | 521 | 548 |
| That, with 96 shards of parity in place of 72 | 81 | 420 | 491 | 512 |
| **As built: 600 KB/s, and parts** | 95 | **477** | **548** | **579** |
| *With TCP's first window on every connection:* carrying alone | 94 | 718 | 814 | 832 |
| As built | 95 | **476** | **546** | **581** |

The first pools flattered the old code: at 335 a second for each stream, nodes were often not busy, and so rested less. They also counted a transfer only from the next beat.

| The quorum's vote as a fifth of the stake dies | Before, on the first pools | As built |
|---|---|---|
| The block that is on its way; before has the look and the later pools | 983 | 749 |
| After two dead ranks, with 2,200 transfers | 957 | 801 |
| After three, with 3,100 | 1,525 | 1,273 |

The first gains because a dead aggregator's hosts still get two parts. The others gain because parity now goes up to 6,272 transfers, where it ended at 2,688,
and an aggregator may spend 1.5 MB on one block, where 640 KB covered half of its hosts.

**On real processes it was a draw.** 18 nodes, built to scale, on CUBIC with a round trip of 440 ms and 700 a second: p50 and p99 of 2.35 and 3.10 s without the parts and the look,
and 2.41 and 3.29 with them, one run each. The median block lacked nothing in either, so so few nodes do not show the wait.
That the window caused the 400 nodes' round trip is therefore an inference, from its length and from the model.

## How to carry

These are `simulate transfers` on 3,200 nodes at 100 a second, made to act as at the peak. One seed each, and two runs of one design differ by some 20 ms.
The time is from a proposal until a quorum lacks no more than parity makes up for.

| A node sends to | A hub pushes to | ms | Messages a second | To a block: p50; p99 |
|---|---|---|---|---|
| One hub | Nobody | 476 | 52.8 | 835; 1,405 |
| Three | Nobody | 478 | 52.9 | 815; 1,275 |
| One | Its 66 users, at each full beat | 404 | 54.8 | 845; 1,420 |
| Two | The same | 381 | 56.0 | 830; 1,385 |
| **Three** | **The same** | **370** | 56.8 | 820; 1,285 |
| Three | Half of them | 434 | 54.9 | 805; 1,270 |
| Three | All, [every 50 ms](../experiments/carryingdown/every-beat.patch) | 313 | 58.2, but about 70 at the peak | 840; 1,360 |
| Six | All, at each full beat | 284 | 58.4 | 845; 1,455 |

A hub cannot give its hosts every transfer, which would be 45 Mbit/s. It gives all its users the sixteenth that it hears at first hand, so the nodes that hold a transfer after
two hops about double, and gossip does the rest. Every 50 ms would be a third more messages for every engine, and six hubs twice the bytes.
Three are at hand, since a group has three. They also shorten the slowest way up, past a starved hub.

**The way up has little more to give.** It is two crossings and about 20 ms of beats. One crossing would need every node to dial each proposer.

## What it costs

| At 1,000 a second on 3,200 nodes | |
|---|---|
| Connections | Two more for each engine. A hub has some 200 callers, in place of 66 |
| A user | 6.7 more messages a second, and 12 KB/s |
| A hub | 330 more messages a second, and 600 KB/s |
| Processor time | About 70 µs a message for both ends, on loopback (26 to 98 in three noisy trials). With the parts that is 22,000 messages a second in all, or 0.4% of all nodes' time |
| Parity | The same bytes for an aggregator, in three times the messages. A third of the bytes for a proposer |
| An aggregator's budget for blocks | 1.25 MB/s, in place of 1.05, since blocks now come twice a second |

Nothing is carried under 300 transfers a second, under a backlog, or in a network of up to 256 hosts.

## What is left

- An aggregator's line may now be asked for about 19 Mbit/s, of the 20 that the runbook requires: 10 for blocks, 5 as a hub and 4 for gossip. That is arithmetic.
  It drops users whose links are clogged, but no narrow hub has been played at full size.
- A hostile aggregator can spoil the parity of its whole group, where it could spoil a third. Hosts use their own aggregator's part first.
- Hosts and aggregators of b180da5f speak only the old stream, so they and their share of ours go without parity until they upgrade.
  [Keeping one message](../experiments/carryingdown/whole-parity.patch), and only extending it, had none of that price, and the round trip.
- A compact block of over 2,000 transfers exceeds the first window by itself, and a part does not fit beside one of over 1,250.

## The ordinary day gains nothing

It has 15 hosts, and so no hubs. In virtual time, where processors are free, its p50 and p99 are 2.69 and 3.29 s, and were 2.69 and 3.30. So real processes add only about a tenth of a second.
A block's oldest transfer is 1,450 ms old, which is one interval of 750 and one link, and the block and its two votes take 620, 590 and 590.
Only a shorter interval would give 3.0 s. But a block waits for its grandparent's notarization, which takes 1,210 ms on these links, so two intervals of 500 do not fit.

On three shared cores the day missed its bound: a p99 of 4.0 s at `196f6690`, and 4.8 and 5.3 at `df04bedf`. A vote took 750, 890 and 1,020 ms, steadily within each run.
That fits nodes under pressure, whose votes cross twice, by aggregators that each run draws anew. We did not confirm it.
