# Counting the code

## The problem

At `8cc7da15` each bug had been mended with one more special case, and the node had some 900 numeric constants. The redesigns were to replace
mechanisms, so that the counts of constants, timers, fetch protocols and routes would each fall once new features were left out.
**Only the routes fell.**

## The counts

`python3 experiments/counts/count.py 8cc7da15 HEAD` gives the first four rows. It reads the node and the Go library, without tests, the lab or generated code.
[A list of files](../experiments/counts/new-features.txt) says what counts as a new feature. What a feature added to an older file is not left out, so the last column is an upper bound.

| | `8cc7da15` | `3f4f5716` | Without new features |
|---|---|---|---|
| Lines | 69,129 | 90,041 | 81,140 |
| Numeric constants | 914 | 1,165 | 1,082 |
| Those that are a `time.Duration` | 199 | 235 | 219 |
| Calls that start a timer | 155 | 183 | 166 |
| Protocols that fetch blocks | 6 | 6 | 6 |
| Routes of a transfer | 8 | 4 | 4 |

The last two rows were counted by reading.

- **The six protocols stay** because nodes are upgraded one at a time, so a new node must answer all that an old one asks. One [fetcher](one-fetcher.md) now ranks the peers for catching up, by one score.
  The planners still keep four lists of whom to pass over or ask again (`rests`, `shunned`, `doubted` and `helpful`), and a compact block chooses its own peers.
- **The routes** were push, pull, gathering, new offers, welcomes, shadow lists, rereading and orphan files. [One log](pending-means-kept.md) and its offers replaced the last five.
  [Hubs](through-the-aggregators.md) are counted as gathering, since a proposer asks them by the same message.

## Where it grew

| Package | Lines | Constants | For |
|---|---|---|---|
| `consensus/core` | +1,086 | +25 | Pacing, absent proposers and witnesses, while the old fork choice must stay |
| `platform/p2p` | +730 | +23 | Reading sockets in beats, and spare uplink |
| `txgossip` with `plumtree` | +145 | +14 | Beats, stalled links and the upload budget, less the routes that went |
| `execution/state` | +1,136 | +18 | Reading ahead, cold files, and state files |
| `mempool` | +945 | +7 | The log, its shelf, and admission in batches |
| `fetch` and both `catchup` trees, less `hedged` | +990 | +12 | The one fetcher |

The wrong guess was that one fetcher would take 500 lines in place of 1,150. It had to keep every case that the old tests played, and narrow lines and dripping liars each still need a rule.
Speed work also adds constants by its nature: each batch, beat and budget has a size. Deleting the rules of versions 1 and 2, once no chain runs them, is the largest saving left.
