# Flat rows under a tree of buckets

*From the study in `experiments/state-commitment`. The figures are the study's: one core, 25 million accounts, single runs.*

**Problem.** Every header commits to all balances, and a transfer changes two of them. At 1,000
transfers a second on a quarter of a core, the commitment gets well under 100 µs an account. A new node
also has to fetch the state from strangers, so each piece must be checkable alone.

| For each account updated | CPU, µs | Bytes written | Checkable pieces |
|---|---|---|---|
| Flat rows, lattice hash | 12–23 | 126–243 | no |
| Flat rows, hashed in buckets under a tree in memory | 15–32 | 126–393 | yes |
| Each bucket stored as one page | 24–39 | 4,500–7,400 | yes |
| geth's trie | 74–106 | 5,200–7,400 | yes |

**Choice.** The second. The lattice hash is cheapest, but a node would download 60 GB before it could
tell that one peer had lied. The other two write twenty times as much, because they store what can be
recomputed from a short scan.

**Left open by the study.** Anyone can aim addresses at one bucket until scanning it is slow, and
rebuilding the tree took 34 s at 200 million accounts, too long for a restart. The store had to answer both.

**Since then.** A leaf has become one value after all, but a change still writes only its own row:
see [import-speed.md](import-speed.md). Later the rows left Pebble: [flat-files.md](flat-files.md).
