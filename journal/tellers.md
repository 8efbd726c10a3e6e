# Tellers: a vote in two hops

**The problem.** On 3,200 nodes each of a block's two votes took some 670 ms, of which three crossings were 490. The plan was that each group aggregator should send its sum
to 500 hosts, for a computed gain of 0.48 s with blocks every 500 ms.

**The choice.** Not the aggregators, but 32 other hosts, [the tellers](../internal/consensus/aggregation/route/teller.go), each add up a quarter of the shares and send one sum to 400 subscribers.
The old route runs beside it unchanged, so a dead, old or hostile teller costs only the gain. In virtual time that took 0.3 s off the median. It has not been measured at full size.

## Why not the plan

In two hops, the fan-in of an adder times the sums that a node needs must cover all hosts. Sixteen sums a node is the far end of that trade. And clients wait at every node, not only at hosts.

| By arithmetic, for 3,200 nodes | More messages a round | More connections | At the busiest |
|---|---|---|---|
| The 48 aggregators send to everyone | 75,000, for one sum each | 48,000 | 1,150, on the nodes that also carry blocks and transfers |
| **4 rows of 8 tellers** | 43,000 | 25,000 | 775 |

## On the real routers

`simulate votes --link-min 155ms --link-max 170ms --slots 22 --warm-rounds 16 --block-bytes 6500 --rows R`, on 3,200 nodes. These are the ms from a proposal to its finalization at each node, as p50 and p99. Each is one run, of seed 1 unless it says otherwise.

| | No tellers | **4 rows** | 8 rows | 16 rows |
|---|---|---|---|---|
| 8% dead; 5% wait 50 ms whenever they wake | 1,452; 1,568 | **1,135; 1,269** | 1,157; 1,395 | 1,167; 1,327 |
| The same, seed 2 | 1,424; 1,545 | **1,132; 1,229** | | |
| 20% dead and 10% wait, while subscribers still look for live tellers | 1,527; 1,672 | **1,331; 1,524** | 1,447; 1,602 | |
| The same from round 24 to 34 | 1,520; 1,665 | **1,192; 1,349** | | |
| Uplinks of 20 Mbit/s | 1,580; 1,617 | **1,315; 1,436** | 1,330; 1,467 | |
| 20% swallow and forge | 1,543; 1,701 | **1,376; 1,542** | | |
| 30% swallow and forge | 2,014; 2,186 | 2,016; 2,179 | | |
| 800 nodes, every aggregator captured, from round 0 | 2,126; 11,412 | 2,001; 11,506 | | |
| A median node's messages a second, at one block in 2 s | 39 | 50 | 54 | 60 |
| The cores of the median node, and of the busiest | 0.009; 0.066 | 0.011; 0.118 | 0.011; 0.085 | 0.012; 0.072 |

The column of 8 rows, the third line and the line of 30% are from the first build, which was slower to replace a teller. A subscriber still checks one signature a certificate. With the fifth dead, two rows gave 1,224 ms and a teller of 0.164 core, and twelve tellers a row 1,184 ms.

When a fifth of the hosts died in the middle of a round, the means of eight seeds for the round before, that one and the next were 1,464, 1,585 and 1,564 ms without tellers. With them they were 1,160, 1,477 and 1,359.

## On whole nodes

These are [built to scale](../experiments/downlinks/play.sh), with 40 nodes and two groups. In virtual time they had 1,500 validators, links of 170 to 215 ms and 1,000 transfers a second, and a fifth of the stake died. Each figure is one seed's wait, in s.

| | No tellers | Tellers, and blocks held at 750 ms | **Tellers** |
|---|---|---|---|
| The median before the deaths | 2.42, 2.46, 2.41 | 2.15, 2.21, 2.19 | **2.02, 2.17, 2.07** |
| The p99 that a kill gives to 120 s | 3.42, 3.03, 2.86 | 3.16, 2.96, 3.05 | 3.20, 2.80, 2.86 |
| The same for a silent cut | 3.60, 3.10, 2.92 | | 3.25, 3.75, 2.91 |

So the shortcut gains 0.25 s, and the quicker pace 0.1. The bad round gains little or nothing, since the tellers die too.

On real processes, with 50 transfers a second and all 40 nodes on three cores, one pair of runs gave a median of 2.14 s without and 2.06 with, and p99s of 2.88 and 2.85. The two votes fell from 448 and 506 ms to 397 and 426.
A node took 0.047 core in place of 0.041. That model is unkind, since half of its hosts are tellers, and its two groups often certify with no third hop.

## On 400 real nodes

`switch-day-400` ran once before and once after, on 16 machines with round trips of 440 ms. Many other changes lie between `fde65e69` and `599bd686`, but no other touches the route of votes.

| One machine's view, ms: p50; p90; p99 | Before | After |
|---|---|---|
| From a vote to the notarization | 754; 807; 1,011 | 557; 665; 967 |
| From that to the client's receipt | 952; 986; 1,228 | 757; 819; 989 |

So each vote lost nearly one crossing of 220 ms. Four sampled nodes had 81 to 97% of their certificates by the shortcut. The median node took 0.123 core against 0.122, and sent 142 messages a second against 127.
The largest node's memory was 621 MB against 543, and we did not find out whether it was a teller. At full size a teller has six times these connections, so it will probably pass 600 MB.

## The pace

The pacemaker is unchanged. It goes by the time from a block's arrival to its notarization, and so chose 500 ms by itself for about half of the blocks above. On the real processes it kept 750.
We expect 750 at full size too, and did not force it lower. A block is executed only once its parent is notarized, so a round there is two crossings, an execution and some 130 ms of adding, sending and spread: 490 to 560 ms by arithmetic. Blocks would queue.

## What a real teller costs

`GOMAXPROCS=1 go run -C experiments/aggregatorload . -hosts 375 -subscribers 400`, on loopback, took 0.14 core at one block in 2 s, and 185 MB. About half of that was the callers' joining and look-ups, since it is also their boot node.
By its profile a round costs some 120 ms, or 0.16 core at the usual pace. Its 400 sums arrived within 16 to 47 ms of each other, and up to 113 while callers were still joining.

## What went wrong, or lost

- **A teller that proposed sent its block to all its 775 connections,** and every other proposer to its twelve tellers. Those connections now get no gossip. A teller of an earlier release still does that to the hosts of its row.
- **Connections beyond 512 were closed after 4 s idle,** so every stall would have cost a teller a third of its callers. We found that by reading, since the simulator has no such rule.
- **[Adding most shares early](../experiments/tellers/add-early.patch)** should have saved 10 ms a vote. It gave 1,144 and 1,135 ms against 1,135 and 1,132: shares come in one burst, so the teller is busy anyway.
- **Less gossip of certificates** would repay over half of the new messages. It was not tried: by arithmetic a host whose aggregators and teller all fail would miss 13% of them, and not 2%.
