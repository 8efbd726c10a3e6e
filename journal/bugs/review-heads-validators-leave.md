# A mined chain takes no transfers once its validators have left (open)

**How it showed.** With a beacon genesis, no day planned and no lease, a node at the head refuses every transfer. So if two thirds of the stake never come, or leave after a day is called off, payments end on every node. No file can take a beacon genesis back.

**Cause.** [The fix for a missed file](heads-K13-missed-file.md) counts the lack of a lease as being out of touch, however far off the handoff is.

**Fix.** None. It is in the README.

**Test.** `TestKnownIssueAMinedChainWhoseValidatorsHaveLeftTakesNoTransfers`, in `chain`. It was not played on whole nodes.

**Cost.** None.

**Tried against it.** Far from the threshold, the lack of a lease was made to keep back only the head. The outside check then broke P15, P39 and P41 in `mined` and `B2`: nodes that had slept through the handoff answered `pending` and `no_finality_yet`. That was undone, since a wrong answer is worse. To ask for fresh work as well would leave the same answers to those who mine a shadow chain. A signed file that withdraws the beacon genesis would end it, and has not been tried.
