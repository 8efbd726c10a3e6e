# A rival block should not cost its round

**Problem.** On 400 real nodes, the p99 of a whole day was one stall of 13 s as a fifth of the stake died. Four rounds in a row had two blocks, and whoever notarizes two may finalize neither.
In three of them the better block was signed within 250 ms of the worse, and most votes for the worse were cast over 450 ms after that. So those voters had probably heard of it.
On 3,200 nodes each such round also put the next at risk: its proposer built early on both parents, and was doubled once both were notarized.

## Options

`simulate waits --slots 400 --hosts 20 --down 4 --link-min-ms 150 --link-max-ms 450 --vote-hops 2`, with builds that wait for the processor. Each cell is the p99 in seconds for three seeds. With no jitter every row has 3.44.

| | `--jitter-ms 400` | `--jitter-ms 800` |
|---|---|---|
| Nothing | 5.44, 5.66, 6.03 | 7.24, 7.01, 8.10 |
| A first vote waits 2 turns for a better block that is announced | 5.42, 5.30, 5.56 | 7.80, 6.91, 7.20 |
| **It waits 4** | 4.95, 5.62, 5.34 | 7.06, 7.08, 7.08 |
| A second vote waits 4 turns, so that the first block can win | 5.85, 6.06, 6.29 | 8.61, 8.12, 8.23 |
| Both waits | 5.43, 5.52, 5.50 | 6.86, 7.28, 7.22 |
| Backups never build early | 5.98, 5.56, 5.85 | 7.38, 7.48, 7.67 |
| That, and the wait of 4 | 5.19, 5.10, 5.07 | 6.50, 6.98, 6.92 |

The last row is the best by a little. But even when only nodes with slack kept to it, `spoil` and `scatter` under load got a sixth and a quarter worse, so it was dropped.
Delaying second votes loses, since a split round is lost anyway and then only ends later.

The wait has a price that the simulator cannot show, since its blocks come whole: a first rank that announces a block and never sends it holds its round up for one more window.

## Three smaller rules

Each has a unit test, and none has a measured gain.

- **A proposer that executed the parent after the quorum had** drops its block once a later rank's is seen and a window has passed. [It used to go by its own slack](late-proposers.md), which is largest on a starved node.
  The parent's notarization is a measure that no backup can forge. Where [all nodes starve alike](room-in-seconds.md#on-real-nodes) it gained nothing.
- **No child is made early** on a head whose better rival is announced.
- **A host with two ranks** drops the second's block while it builds the first. We took two blocks from one host for this case, but most were one rank's, on two parents.

## Under attack

The mean p99 in seconds, with 5 attackers of 16, over four seeds of 300 slots, or ten for `outlast` and `silence` in the first two columns. "After" has these rules and [the new room](room-in-seconds.md).

| Attack | Before | After | At 1,000 a second: before | After |
|---|---|---|---|---|
| `withhold` | 9.7 | 9.4 | 11.0 | 10.8 |
| `spoil` | 4.4 | 4.2 | 5.2 | 4.4 |
| `equivocate` | 7.8 | 7.7 | 7.6 | 8.1 |
| `forge` | 6.5 | 6.2 | 9.4 | 7.6 |
| `ambush` | 12.4 | 11.2 | 13.1 | 12.5 |
| `crowd` | 6.6 | 6.7 | 7.2 | 6.8 |
| `scatter` | 6.4 | 5.6 | 5.9 | 5.9 |
| `linger` | 81.6 | 80.5 | Not compared |  |
| `outlast` | 79.8 | 86.9 | Not compared |  |
| `whisper` | 14.3 | 13.7 | 14.1 | 14.2 |
| `usurp` | 8.1 | 7.5 | 7.6 | 7.4 |
| `silence` | 7.8 | 8.0 | 7.8 | 8.1 |
| `drop` | 64.6 | 7.3 | 7.8 | 7.6 |

One seed of `drop` had 237 s before, and the other three had 7.2 on average. We did not find out why, so it may come back with another seed.
`outlast` has the same median as before, 88 s, but two seeds that had 49 and 57 s now have that too.
