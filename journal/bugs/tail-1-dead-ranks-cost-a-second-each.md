# Each rank that had just died cost a second

**Found** by a model that studied the slowest round of the last run on 3,200 nodes.

**Seen.** When a fifth of the stake died, no block was signed for 3.7 s, and the next took 3.0 s to reach its voters. In simulation 19% of 300 such kills had a gap of 2.5 s.

**Cause.** Who looks online goes by the votes of the last three slots, and those stand still in a gap. So each dead rank had a whole window of four turns.
Aggregators dialled only the first two ranks, so a third's block went by gossip, without parity.

**Fix.** After one empty window, a rank that is in none of the parent's certificates gets one turn. Aggregators dial four ranks.

| Each by itself, in virtual time | Before | After |
|---|---|---|
| One turn: kills with a gap of 2.5 s, of 300 | 19% | 8% |
| One turn: the p99 in the 97th percentile of kills, s | 4.96 | 4.12 |
| Four ranks: from signing to the vote, for a third rank's 2,200 transfers on 3,200 nodes, ms | 1,080 | 732 |

The figures before, and the last row, are the finder's. Four ranks cost an aggregator about 2.7 more handshakes a second.

**Test.** `TestAfterAnEmptyWindowARankThatDidNotSignTheParentGetsOneTurn`.
