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

Announcing ids and fetching on demand was not built: an id is a fifth of a transfer, and the fetch adds a round trip to
every hop.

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

**It does nothing at 3,200 nodes.** A proposer that knows more than 48 other hosts asks none. Those would take 1.5% of the
transfers, and a p99 moves only if nearly all arrive sooner. Having them pass on all they hear would bring the proposer
8 MB/s of duplicates at the peak (arithmetic); that was not built. The 0.7 s that the model offers there is still to be had.
