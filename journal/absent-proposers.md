# Absent proposers cost nothing

**The problem.** A rank that had not voted lately still had a window of one turn, and a block had to be dated a turn later for each rank. With 30% of the stake down, one round in a hundred lost a second.

Under version 3 such a rank has no window, and every rank may take the same turn. The danger is a wrong view of who is absent. A hostile aggregator can drop honest votes, and a hostile backup's block
is then voted for before the honest one arrives. Everyone votes twice, and the round is not finalized. `simulate waits --attack drop` does that, with the attackers as every aggregator.

These are p99 waits in seconds, among 16 hosts, on two seeds.

| | A turn each | No window while rounds finalize and two thirds are heard | **The same, and not for 32 slots after an absent rank has proposed** |
|---|---|---|---|
| 5 down, links of 140 to 180 ms | 2.12, 2.09 | 1.55, 1.54 | 1.55, 1.54 |
| 5 down, links of 300 to 800 ms | 4.53, 4.31 | 4.25, 4.39 | Not run |
| 5 drop votes, links of 140 to 180 ms | 4.45, 4.46 | 6.40, 6.58 | 4.86, 4.22 |
| 5 drop votes, links of 300 to 800 ms | 7.28, 7.93 | 8.49, 7.05 | 8.20, 7.08 |

With nobody down the first row is 1.49 s, so little is left to gain. The two guards of the middle column were not enough: each finalization turns passing over on again, and the attack with it.
A block from a rank that looked absent is direct proof that the view is wrong. Anyone with a rank can give that proof on purpose, and so bring back the first column, but nothing worse.
A node never passes over its own rank, or one whose votes were dropped would make no block.

On real processes `peak-30-down` gave a p99 of 5.12 s in one run, and 4.53 s once the load was steady.

**What is left.** A host that has just died looks online for three slots, and each of its ranks then costs a second. Where there are few hosts, one may have several ranks in a row.
Fewer slots would not do in a large network, whose late votes come in a sample over a second after their round.
