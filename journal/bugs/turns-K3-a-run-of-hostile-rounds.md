# A run of hostile rounds passed 96 s in every era

**How it showed.** Just under a third showed each of its first-rank blocks to one node, whose vote the rest needed. Such a round took 9.4 s. A run of 23 took 204 to 232 s, where the documents said 118.
By choosing among seeds, that attacker had a run of 18 in every other era.

**Cause.** Honest proposers waited three slots before the filler that settles such a round. And a seed was taken every 16 rounds, so the attacker had 680 places in an era from which to choose.

**Fix.** A filler comes after one slot, so a hostile round takes about 7 s. A seed is taken every 4,096 rounds, so an era has two places. An old era waits for a seed of its own,
or slow rounds could keep every change out. `experiments/long-runs` gives the chance of a stall of over 96 s in an era, from runs of first ranks alone:

| | A third | 30% | A fifth | A tenth |
|---|---|---|---|---|
| Before | 1 | 1 | 0.6 | 3e-4 |
| Shorter rounds | 1 | 1 | 7e-3 | 3e-7 |
| **And rarer seeds** | 0.06 | 0.01 | 3e-5 | 3e-9 |

The length of a round is simulated, and the rest is arithmetic. The bug is rarer, and not gone: [a sharper attacker](backstop-B3-private-fillers-and-junk.md) takes 8.7 s a round, and has better chances.

**Test.** `TestARunOfTwelveFirstRanksEndsWithinThreeEpochs` took 117 s before the shorter rounds. `TestOnTheRealNetworkASeedIsTakenEvery4096RoundsAndChangesWaitForIt` and `TestAnOldEraWaitsForASeedOfItsOwn`.

**Cost.** **A deposit, an exit or a slashing now waits up to about 85 minutes, where it waited 96 s.** `TestOnTheRealNetworkStakeMovesWithin90Minutes` plays the worst case, which took 86.
A slashed validator votes and proposes until then. If rounds average over 2 s, eras stretch. More fillers are made whenever a notarization takes over 2 s.
A network whose withdrawal delay is 200 epochs or less keeps the old pace, and the old risk. Devnets do, and so do the tests and rehearsals that wait for a change of the set.

**Tried against it.** A seed every 8,192 rounds lost finality in the story `vanish`. Patience in smaller steps made slow links worse. A seed that nobody can steer would be another protocol.
A second reader found that [the last validator was never relieved](review-core-the-last-validator-is-never-relieved.md), and that the 85 minutes are [135 on slower links](review-core-stake-moves-more-slowly-than-was-said.md).
