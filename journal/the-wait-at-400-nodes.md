# The wait at 400 nodes, and a link that did not help

**The problem.** `trial-400` gave a p99 of 5.1 s, and at 3,200 nodes the peak may take 4.6. We wanted to know where that time goes
before paying for a run at full size. All runs here had 25 nodes on each machine of eight cores, and each figure is one run.

## Where it goes
`experiments/waitstages` splits a wait into stages. These are the median block's, in ms. *Oldest* is the age, at the block's turn, of the oldest
transfer in a hundred. *Build* runs from the turn to publication, and *spread* until two thirds have voted.

| Network | Links, ms | Oldest | Build | Spread | Notarize | Finalize | p99 at 104/s; 1,000/s |
|---|---|---|---|---|---|---|---|
| `trial-400`, two levels of aggregators | 134 to 335 | 1,459 | 136 | 843 | 760 | 750 | 3.71; 4.48 s |
| The same again | | 1,463 | 138 | 867 | 765 | 757 | 3.76; 5.15 s |
| The same on 200 nodes, one level | | 1,442 | 64 | 820 | 533 | 552 | 3.32; 4.11 s |
| A stand-in for 3,200 nodes | 140 to 180 | 1,783 | 34 | 706 | 565 | 741 | 3.82; 3.95 s |

**Four hundred nodes are not a small 3,200.** The lab keeps gossip at 300 to 800 ms, so a smaller network gets longer links. But a vote takes three
links at either size, which is 760 ms at 400 nodes and about 560 at 3,200. A block is made only once its grandparent is notarized, so
spreading and notarizing must together fit in two intervals, or 1,500 ms. At 400 nodes they do not, and blocks come every 900 ms.

The stand-in is `kept-connections-400` on the links of the full-size run, with the delay in the real network so that clients suffer it too. Each
node kept six consensus peers and eight for its engine, which gives gossip about as many hops as at 3,200. It had no fault. That is why its
*oldest* and *finalize* are longer: each includes a trip between client and node, and the first sometimes a handshake.

**The tail is the machines.** The run of 5.15 s had its worst blocks when 36 killed nodes started at once, and caught up on processors that
were already 55% busy. Without that, a first rank that has just died costs a second.

## A wrong guess: connecting to the last proposer
We took *build* for the time that a proposer waits for gossip to bring its parent. So each coming proposer kept a connection to the two
validators before it, and had their block in one hop (commit `194d79b`). On `trial-400` nothing changed, since there it waits for the notarization.

| On the stand-in | Build, p50 / p90 | p99 wait at 104/s; 1,000/s | Cores a node at 104/s |
|---|---|---|---|
| With the connection | 38 / 124 ms | 3.88; 4.05 s | 0.072 |
| **Without** | 34 / 186 ms | 3.82; 3.95 s | 0.062 |

It saved 60 ms on one block in ten, which no wait showed. It is deleted.

Sending blocks down the aggregators' tree was not built either. It would save about 300 ms of a compact block's journey, but a node must then wait for the
block's newest transfers, and those take as long as gossip does.

## Merchants who keep their connections
In the stand-in half of the load had `nodes_per_merchant = 3`. Its p99 was 3.81 s against 3.83 at 104/s, and 3.94 against 3.99 at the peak; in the other run, 3.84 against 3.92, and 4.07 for both.
That understates the gain. The lab's merchants on one host share their connections, and with only 400 nodes to call most of those are open already.

## Against a plain slot of 1 s
The simplest way to a shorter wait is to shorten the slot. `8daf8ec` with `slot = "1s"` took turns with today's rules on three machines:

| p99, s | A slot of 1 s | Turns |
|---|---|---|
| `ordinary-day` | 5.72, 5.12, 5.20 | 3.36, 3.40, 3.35 |
| `peak-30-down` | 15.3, 8.7, 10.0 | 4.73, 5.04, 4.97 |
| Cores a node in `ordinary-day` | 0.068, 0.060, 0.069 | 0.079, 0.077, 0.077 |

On these links the shorter slot is worse than the 4.56 s of a 2 s slot. We did not look for the reason; a link of up to 791 ms leaves little of such a slot for anything else.

## Wrong clocks and slow links, on real processes
| `ordinary-day` with | p99, s | Limit |
|---|---|---|
| Half of the clocks 1 s ahead ([`clocks-apart`](../scenarios/scale/clocks-apart.toml)); 1 s behind | 4.83; 4.29 | 8 |
| Gossip of 900 to 2,400 ms | 12.5 | No worse than `8daf8ec`, which gave 16.0 |
