# A round could lose its proposer as the schedule changed

**Seen.** In [run 33](../promises.md#run-33) of the promises, and again with the same seed, 7 reads in `operators` got no finalized block, long after the last fault.
In the second run all seven nodes refused at once. No block was made for 2.75 s, and that began just as the new era's schedule took over, 32 slots into the era.

**Cause.** A rank's proposer is drawn by the block's slot, and each node works out for itself which turn is due. The old schedule's proposer had nothing to carry in the last turn of its slot, and moved on to the next, which was another's.
That other had not tried, and so still took the earlier turn to be due. Neither made the block. Nodes whose paces differ can do the same.

That accounts for 1.75 s. The second rank then came a window later than the third expected, and we did not find why. Slack on a loaded machine would do that.

**Fix.** If a rank changes hands before the slowest pace would have its block made, the block waits for the new slot, and the window is the new proposer's. No rule of validity changes.

**Measured** on four whole nodes in virtual time, in five runs of about nine eras each. Before, six gaps were of 1.75 s. After, none was over 1 s.
`TestARankThatChangesHandsWithTheScheduleIsOnlyTheNewProposers` is its test.
