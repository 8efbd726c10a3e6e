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
every hop. Sending straight to the coming proposers is not built either. By the table it could save about 0.7 s at
3,200 nodes and 0.4 s at 24, and needs the engine to learn the proposers' addresses.

The receiver chooses its feeders. If senders chose eight peers at random, some node would by chance be chosen by none.

**What went wrong.** A request for quiet was kept with the link, and lost when it arrived before the peer manager
had announced its sender; a test under the race detector hung on that. It is now kept by sender.
