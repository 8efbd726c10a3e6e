# A follower on a narrow line sometimes fell behind again

`TestAFollowerCatchesUpBesideABusyChainOnANarrowLine` missed its 45 s in about one run of 20. Its line brings 240 KB a second, and the gap is 2.1 MB.
A count of each protocol's bytes, and a trace of each range, showed two causes.

- **Five seconds of the line were on order.** Certificates waited behind those answers, so the gap looked short, and the node stopped counting as far behind too soon.
  Up to three copies of each block and transfer then came back, and the ranges got almost nothing. An answer that waited also looked late, so about a third were asked for twice.
  On a line of 1 to 2.6 Mbit/s the consensus process now orders only 256 KiB ahead.
- **Peers went on relaying blocks to a node that had left the topic,** at 70 KB a second. It leaves just after it connects, while their grafts are on the way.
  Gossipsub ignores a graft for a topic that it has left, and drops a host from a mesh only for a prune. A host now takes a peer's leaving as a prune. Peers of the first release do not.

| In virtual time | Runs | Least, s | Median, s | Runs of 30 s or more | Misses |
|---|---|---|---|---|---|
| Before | 40 | 16 | 23 | 10 | 2 |
| Leaving taken as a prune | 48 | 17 | 22 | 10 | 3 |
| The short queue | 30 | 17 | 19 | 1 | 0 |
| The short queue, under 1 Mbit/s too | 30 | 17 | 21 | 3 | 1 |
| The short queue and the prune | 100 | 16 | 19 | 0 | 0 |
| **Those, only for pieces of up to 512 KiB** | **30** | **17** | **18** | **0** | **0** |

Ranges of 60 KB did not help, and missed in 1 run of 16. Nor did keeping a node far behind until its finalized block is near the clock, which missed in 1 of 37, and would never end in a stall.
One second's budget on every line gained as much as the short queue, but would hardly let the budget grow on a long link.

With a short queue for large pieces too, eight full blocks at the head took 150 to 338 s on 2 Mbit/s, in 21 runs. They had taken 202 to 261 s in 13, and now take 203 to 272 in ten.

A peer still pushes its own clients' transfers to a node that is far behind, which takes a sixth of this line. And [one connection's answers still queue ahead of its votes](../one-fetcher.md#not-built).
