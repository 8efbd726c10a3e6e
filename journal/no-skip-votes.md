# A wrong guess: skip votes

*From the study in `experiments/rule-check`. The figures are the study's.*

**The guess.** The first draft borrowed Simplex's way out of a bad round: wait for a timeout, vote to
skip, and move on when two thirds have. An exhaustive search found it safe, and the first simulations,
which had no attackers, found it fast.

**How we learnt better.** With just under a third of the stake attacking and exactly two thirds honest,
the mean time to finality was 157 s. Every honest vote is needed then, so an attacker has only to show
one voter a different block. That voter's single notarize is spent, and the round can end only by timing out.

**Options.** Keep the skips and shorten the timeout, which brings back the setting that we chose this
protocol to be rid of; or let a validator notarize again when its head moves, and forbid it to finalize
a round in which it did. The second has no timeout. The longest chain brings the misled voter round.

**Result.** 14 s under the same attack. The search covers the new rules for 3, 4 and 6 validators, and
each weakened rule yields a counterexample, which is our evidence that the search can see a flaw.

**What remains.** Liveness under attack is a probability: about one simulated wait in 100,000 passed three epochs.
