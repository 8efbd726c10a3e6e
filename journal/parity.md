# Parity behind a compact block

**Problem.** [On 3,200 nodes](where-the-time-goes.md) a block took 960 ms from its signing to the median vote, on two crossings of 162. It waited for transfers.
A proposer gathers them in two hops, and its block takes two more, but gossip takes four or five, with a rest of up to 150 ms at each.
That wait also spaces the blocks, since a child is made only once its grandparent is notarized. So it counts twice in the p99.

## How long the last transfers take

`simulate transfers --nodes 3200 --origins 200 --link-min 155ms --link-max 170ms --block-every-ms 750 --hubs 48 --rate 350 --warm 7s --starved 10 --lacking 0,3,11,22,33,45`, one seed.
At 350 a second nodes are as busy as at the peak, so the counts below are scaled to 1,000. Each cell is the time from a proposal until a quorum lacks no more than that, in ms, for the median block and the slowest.

| Lacking | None | 9 | 31 | 63 | 94 | 129 |
|---|---|---|---|---|---|---|
| A tenth starved | 755; 860 | 650; 710 | 565; 590 | **475; 530** | 440; 475 | 395; 425 |
| And a tenth just dead (`--faulty 10`) | 780; 1,175 | 650; 895 | 545; 665 | **465; 540** | 390; 470 | 350; 400 |

The block itself comes at about 380. So the last 60 transfers take three quarters of the wait, and all of its tail. They differ from node to node.

## Options

Only the last was built. The other figures are arithmetic.

| | Gain | Price |
|---|---|---|
| The proposer leaves out what has not spread | None for the youngest transfer, which waits before the block and not after | It cannot know a transfer's age |
| It sends the youngest 420 along | All of the wait | 72 KB for each host, and 2.2 MB from each aggregator |
| Hosts ask their aggregator at once | Whole at 650 ms | About 1 MB from each aggregator, and 2.5 MB from the proposer |
| Relays rest 100 ms | About 100 ms | Half as many messages again |
| **72 shards of a Reed-Solomon code, which make up for any 50 or so** | Whole at about 500 ms | 14 KB for each host, and 430 KB from each aggregator |

It takes the block's own route, within the aggregator's old budget, on a stream that 70e3f0b2 does not list and so is never sent. A network with no group aggregators sends none, so small networks pay nothing.
Parity is not signed. What it yields must have the right short id and a good signature, so a false one costs its decoding and no more.

## What it gains

`experiments/downlinks/play.sh OUT virtual true 1000 100Mbit 45` plays 40 whole nodes, built to scale, in virtual time. One run each; ms, for the median block and the slowest tenth.

| | From signing to two thirds of the votes | From the turn to signing | The oldest transfer's age |
|---|---|---|---|
| Before | 588; 648 | 14; 119 | 902; 1,188 |
| With parity | **375; 465** | 0; 68 | 919; 1,097 |

In `simulate waits --hosts 30 --down 6 --starved 3 --link-min-ms 165 --link-max-ms 215 --vote-hops 3 --block-hops 2`, taking `--fill-ms` from 500 to 150 takes the median wait from 3.14 to 2.56 s, and the p99 from 5.81 to 4.68 (one seed).
Blocks then come every 840 ms and not every 1,110, so a node also pays for a third more rounds.

## The decoder

To repair 54 of 750 transfers, on a busy AMD EPYC:

| | ms | Garbage |
|---|---|---|
| The library's Leopard code | 4.6 | 34 MB, since its buffers are 32 KB a shard |
| Its Cauchy code, given whole stripes | 8.9 | 2 MB. It inverts a matrix of 188 rows |
| **Take the known shards out first, and give it only the lost** | 0.64 | 0.16 MB |

The engine also checks the signatures of the repaired transfers, which its mempool will check again. In return it searches the mempool less often. We have not measured the sum.

## What is left

[Parity now comes in parts](carrying-down.md), which ends the second half of the first item, and the limit of 2,688.

- On lines of 20 Mbit/s a proposer needs 270 ms to send 48 copies, so parity comes too late to help much. On a new connection with packets of 1,500 bytes, block and parity together exceed TCP's first window. Neither is measured.
- Blocks of over 2,688 transfers have none, and nor do nodes without validators, which need the block only when it is final.
