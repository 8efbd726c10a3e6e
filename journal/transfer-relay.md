# How transfers reach every pool

**Problem.** A transfer waits for a block only once it has reached the proposer, so relay delay adds to the p99.
But a node has a tenth of a core, and messages, not transfers, are what cost.

The first version sent to eight feeders every 50 ms. In a 24-node rehearsal at 104 transfers/s, one engine had sent
2,498 messages for 1,258 transfers taken, and received each transfer 7.7 times. In a 10 s profile (0.083 core, mining
included, on a crowded machine) roughly a third of the samples were in sending and receiving.

**Options**, from a model and not from sockets: a random graph in which each node dials 8, the origin sends to all
its peers, and nodes act on 50 ms beats. Times are from submission to a pool, in ms.

| Feeders | Each link, every | Messages/s forwarded, at most | 3,200 nodes, 80–200 ms links: p50 / p99 | 24 nodes, 309–515 ms links |
|---|---|---|---|---|
| all (16) | 50 ms | 320 | 514 / 644 | 496 / 841 |
| 8 | 50 ms | 160 | 615 / 788 | 503 / 900 |
| **8** | **100 ms** | **80** | **677 / 868** | **502 / 922** |
| 8 | 150 ms | 53 | 734 / 950 | 500 / 940 |
| 6 | 100 ms | 60 | 745 / 966 | 500 / 961 |
| 4 | 50 ms | 80 | 822 / 1,079 | 502 / 985 |

**Choice.** Eight feeders, each link at every second beat, with the links taking turns. For the same number of
messages, more feeders heard less often beat fewer heard more often (868 against 1,079), and they survive more dead
peers. Flooding would save 0.2 s of a wait of 4–5 s for four times the messages.

All eight pushed every transfer at first. [That was too many bytes](#two-copies-in-place-of-eight).

The receiver chooses its feeders. If senders chose eight peers at random, some node would by chance be chosen by none.

**What went wrong.** A request for quiet was kept with the link, and lost when it arrived before the peer manager
had announced its sender; a test under the race detector hung on that. It is now kept by sender.

## Straight to the coming proposers
In `ordinary-day` the oldest transfer in a block had been sent 2.75 s before its slot. A third of the nodes are not the
proposer's peers, and their transfers took two hops. The table suggested a gain of 0.4 s.

If senders dialled each coming proposer, 3,200 nodes would make 3,200 handshakes with it. So the proposer does the
asking: its consensus layer tells its engine that a slot is near, and the engine asks the hosts that it knows for their
clients' transfers. No engine needs to learn who proposes, or where. Three runs each, made as
[where-the-wait-goes.md](where-the-wait-goes.md) describes, at 104/s on 24 nodes:

| Transfers go | p99 wait, s | Longest, s | Oldest in a block, ms | Cores a node |
|---|---|---|---|---|
| To all | 4.29, 4.29, 4.22 | 4.50, 4.58, 4.46 | 2,741, 2,776, 2,767 | 0.144, 0.122, 0.110 |
| **To all, and straight** | 3.95, 4.05, 3.95 | 4.09, 4.33, 4.24 | 2,424, 2,457, 2,455 | 0.142, 0.122, 0.116 |
| Only straight (commit `6fc2491`) | 3.96, 3.95, 3.98 | 4.64, 9.09, 7.57 | 2,427, 2,416, 2,430 | 0.114, 0.098, 0.081 |

**Choice: both.** It gains 0.3 s for no CPU that we could measure. "Only straight" is a quarter cheaper, but has nothing
to fall back on: a transfer that no proposer gathered waits 5 s to be offered again, which fits the two longest waits.
It also needs each proposer to reach every node.

**It did nothing at 3,200 nodes**, since a proposer that knew more than 48 other hosts asked none. Their own clients' transfers
would be 1.5% of all, and a p99 moves only if nearly all arrive sooner. [What they hear early](#to-the-proposer-in-a-large-network) is enough.

## Two copies in place of eight
**Problem.** 7.7 copies are 11 Mbit/s each way at 1,000/s, and [bandwidth was what failed](real-machines.md). Saving them must not cost
time, because a short block waits for the last of its transfers to reach the pool.

**Options.** `larchmont-lab simulate transfers` drives the real routing, and its policy can be set to each of these.
- **Flood:** as before.
- **By hops:** duplicates come in the last hops, so push the youngest 35% and announce the rest, which are pulled. We expected to build this.
- **By origin:** one origin's transfers always arrive soonest by the same links, so learn which, and have only two push.
  It is Plumtree's idea, with a tree for each origin.

Times are ms from submission. "To a block" includes the wait for a 2 s slot. Copies are bytes received, headers included, over 172 for each transfer.
One seed each. Flood and by-hops are at commit `15c2648`, and by-origin at `e68a98c`.

| Nodes, links, load | Design | To a pool, p50 / p99 | To a block, p50 / p99 | Copies | Messages/s | Pulled |
|---|---|---|---|---|---|---|
| 24, 316–791 ms, 104/s | flood | 705 / 1,165 | 1,500 / 2,700 | 8.9 | 123 | |
| | by hops | 710 / 2,220 | 1,505 / 2,705 | 2.9 | 139 | 23% |
| | **by origin** | 715 / 1,195 | 1,500 / 2,700 | 3.0 | 118 | 0.01% |
| 1,000/s | flood | 705 / 1,140 | 1,600 / 2,720 | 8.3 | 299 | |
| | by hops | 705 / 2,125 | 1,600 / 2,720 | 2.5 | 311 | 22% |
| | **by origin** | 725 / 1,200 | 1,615 / 2,720 | 2.4 | 193 | 0.04% |
| 400, 140–280 ms, 104/s | flood | 695 / 950 | 1,655 / 2,800 | 8.5 | 82 | |
| | by hops | 700 / 1,610 | 1,430 / 2,445 | 3.2 | 92 | 9% |
| | **by origin** | 695 / 965 | 1,435 / 2,450 | 3.0 | 84 | 0.05% |
| 1,000/s | flood | 690 / 945 | 1,640 / 2,745 | 7.7 | 103 | |
| | by hops | 685 / 1,535 | 1,405 / 2,435 | 2.9 | 139 | 5% |
| | **by origin** | 695 / 970 | 1,415 / 2,455 | 2.4 | 106 | 0.06% |
| 3,200, 100–220 ms, 104/s | flood | 760 / 965 | 1,770 / 2,785 | 8.1 | 80 | |
| | by hops | 765 / 1,535 | 1,460 / 2,530 | 3.0 | 85 | 5% |
| | **by origin** | 760 / 985 | 1,485 / 2,555 | 2.8 | 81 | 0.01% |
| 1,000/s | flood | 760 / 970 | 1,760 / 2,820 | 7.5 | 82 | |
| | **by origin** | 770 / 1,005 | 1,530 / 2,560 | 2.4 | 84 | 0.02% |

The flags are `--nodes N --rate R --design flood,by-hops,as-built`. The large networks at 104/s add `--origins 100`, and 3,200 nodes at 1,000/s add
`--warm 8s --measure 4s`, with 400 origins. With all 3,200 as origins (`--origins 3200 --warm 20s`) the last row had 2.45 copies and a p99 to a pool of 995.

**Choice: by origin.** For the same bytes, by hops makes the last pools wait 0.6 to 1 s longer. With one pusher and not two, 400 nodes at 104/s
took one copy less, but the p99.9 to a pool was 1,465 and not 1,030. A third pusher gained 15 ms. Seven feeders saved ten messages a second, and cost 40 ms.

**On sockets.** `narrow-peak` (20 nodes, 1,000/s, 20 Mbit/s) with short blocks, alternately on one quiet machine. Medians over nodes.

| | Transfers in, KB/s | Messages in, a second | Engine's cores | p99 wait, s |
|---|---|---|---|---|
| Flood | 1,349, 1,342 | 297, 297 | 0.160, 0.150 | 5.01, 4.97 |
| By origin | 411, 409 | 275, 293 | 0.161, 0.157 | 4.97, 4.98 |
| The same on a later build, in shorter runs | 409, 413, 414 | 277, 280, 290 | 0.104, 0.101, 0.110 | 4.91, 6.50, 4.93 |
| **And links rest between a node's own transfers** | 413, 408, 411 | 185, 197, 197 | 0.098, 0.099, 0.096 | 4.96, 4.94, 4.91 |

So **fewer bytes saved no CPU**, and fewer messages saved a little. The run of 6.50 s lost one slot, and we did not find why.

### With faults
400 nodes at 104/s, over the 6 s after 30% of them fail at once (`--origins 100 --faulty 30 --fault F`). The dead are silent and are not replaced, and liars have the fastest links.
No sound pool missed a transfer.

| 30% of nodes | Flood: to a pool, p99 | By origin: to a pool, p99 | To a block, p99 | Copies | Pulled |
|---|---|---|---|---|---|
| are dead | 1,110 | 1,640 | 2,450 | 2.7 | 9% |
| announce, and deliver nothing | 1,110 | 1,550 | 2,450 | 3.0 | 23% |
| lie about origins and hops | 890 | 1,010 | 2,450 | 4.9 | 1% |

**This is the price:** until routes mend, the last pools are half a second later than under a flood. Over 30 s with the dead, the p99 was 1,175.
The way to the proposer does not depend on routes, because young transfers are pushed whatever is muted.

On sockets, with 30% of `narrow-peak`'s stake killed during the peak, three runs each: the flood received 1,386, 1,384 and 1,386 KB/s on 0.131, 0.152 and 0.148 of a core
for the engine, and routes 478, 499 and 452 KB/s on 0.151, 0.142 and 0.142. The p99 waits were 11.6, 11.6 and 7.3 s against 8.7, 9.4 and 7.3, which is the luck of the empty slots.

Two rules came from the model's runs. At first only the next lesson mended a route, and 17% were pulled; now a pull does. And those that only
announced were always asked first, for a p99 of 1,860; now those that owe answers are asked last.

## To the proposer in a large network
Two hops from its origin, a transfer is at about 145 of 3,200 nodes. Of 80 hosts, some one is among those 97 times in a hundred (arithmetic). So the proposer
asks its peers and 64 others for the 8% of transfers that reach them in the fewest hops. A share needs no guess at the network's size, and bounds the cost:
the busiest node in the model received 5 to 6 copies. The tables above show a gain of **0.23 to 0.35 s in the p99 to a block**. At 400 nodes, 33 hosts
gained 80 ms less, and 128 gained 65 ms more for half as many bytes again.

The model's proposer knows 64 hosts, drawn at random, and has dialled them in time. On sockets, 60 nodes at 104/s on links of 317–791 ms:

| | Oldest in the median block, ms | p99 wait after the handoff, s | Engine's cores |
|---|---|---|---|
| Before | 3,011, 3,023, 3,080 | 5.06, 4.93, 5.12 | 0.037, 0.033, 0.039 |
| **After** | 2,844, 2,819, 2,855 | 4.81, 4.76, 4.94 | 0.036, 0.030, 0.039 |

**What went wrong.** At first a proposer that knew up to 32 other hosts took them for the whole network, and asked only for their own transfers.
Three runs of that on 60 nodes, on a crowded machine, gained next to nothing. The limit is now 16. A proposer still asks the same 64 each time, and does not replace those that are gone.
