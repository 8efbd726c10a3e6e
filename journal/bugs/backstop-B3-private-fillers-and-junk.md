# Private fillers and junk hold finality past 96 s (partly open)

**How it showed.** With every other fix in, just under a third gave one node an opener in every round, gave both sides fillers that the other never saw, and kept that node's inbox full.
It passed 96 s in 3 simulated hours of 15. With an attacker that also looks online in a stall, it was 12 of 25, and up to 136 s.

**Cause.** There were two. The node's head was the attacker's block, so a full inbox dropped the honest first rank's early opener for the next round, whose parent was another.
Gossip offers a block only once. The node then voted for a hostile backup first, and could not finalize that round either. So the attacker spoiled rounds whose first ranks were honest,
and joined its short runs into long ones. The other cause is [a run of hostile first ranks](turns-K3-a-run-of-hostile-rounds.md).

**Fix.** A full inbox keeps the best eight gossiped openers of the rounds that are not over, whatever their parents. The same attacker's longest stall in an hour fell from between 73 and 136 s to between 34 and 44 s, over eight hours.

**The second cause is open.** Only a proposer puts a transfer in a block, each must be given a trip across the network before it is passed over, and any run can be drawn.
So 96 s can be made likely and never certain. These figures are for the attacker as it was bred after the fix:

| Attacker's stake | Simulated hours with a stall of over 96 s | Longest stall | Chance in an era of 2.3 hours, if it also chooses among seeds |
|---|---|---|---|
| Just under a third | 1 of 60 | 104 s | 3 in 10 |
| A fifth | 0 of 32 | 54 s | 8 in 10,000 |
| A tenth | 0 of 38 | 33 s | 3 in 10 million |

The hours are from `TestTheWorstKnownAttackSeldomHoldsFinalityPastThreeEpochs`, with `-hours`. The last column is from `experiments/long-runs`, with the 8.7 s a round that a run of 16 took.

**Test.** `TestAFullInboxKeepsTheGossipedOpenerOfTheNextRoundWhateverItsParent` for the fix. `TestAThirdOfTheStakeCanHoldFinalityPastThreeEpochs` for what is left: 139 s.

**Cost.** In a flood, eight more of the inbox's 24 places are closed to fetched blocks.

**Tried against it.** The attacker's habits were varied at random for nine minutes of one core, keeping those that did best. That added a late opener for everyone. It was also given orphans of its best ranks,
to compete for the eight places. Without those it reached 80 s in 22 hours. A backstop by which all waits lapse would never fire here, since every round ends.
A second reader filled the eight places with [double-signed openers](review-core-double-signed-openers-fill-the-inbox.md), which is mended.
