# A scenario's slots of 100 s left no room for the 120 s that a transfer may wait

**How it showed.** `scenarios/long/days-before-the-handoff.toml` once failed `live`: a transfer waited over 120 s, with a quarter of the stake down.

**Cause.** The scenario. It stretched a slot to 100 s so that three days could be played, and a turn was then 12.5 s.
An opener comes 3 turns after its parent, and a proposer that voted lately but is gone keeps its window of 4 turns (rules 2 and 5).

The same network and load, with half an hour of mining and then seven wipes, failed at the first try. In its record blocks are 37.5 s apart as a rule. Within about three slots of a wipe, or once of the node's return, some are 87.5 s apart, and four
are 137.5: 3 turns and two windows. The late transfer was sent 14 s into such a gap, and was final in the block that ended it, after 123 s. So the nodes kept their rules, and the check was right.
With real slots of 2 s that gap is 2.75 s.

**Fix.** The scenario's slot is 30 s. Its days, load and faults are the same, and so is the 120 s. It now takes eight absent proposers in a row to fail, which is one round in 65,536, and only in those few slots.
But 120 s is now four slots, where it was 1.2. So the scenario also sets `calm_wait` to 1.2 slots. That binds every transfer but those that wait in the 8 slots after a fault begins or ends.

**Test.** `TestEveryKeptScenarioLeavesTimeForSevenAbsentProposers`, which fails with the old slot, and `TestCalmWaitLeavesOutOnlyTheSlotsAfterAFaultBeginsOrEnds`.

**Cost.** None to the node. The scenario has over three times the slots, and takes 40 minutes where it took 29. CI does not play it.

**Tried against it.** Allowing 120 s or 4 slots, whichever is longer. A second reader found that looser, and it was undone.
With slots of 30 s the seven wipes passed, and so did the whole scenario, in one run each.
A second reader judged the failed record again, and agreed: the late transfer was sent a slot and a half after a wipe, and away from faults none waited over 36 s of the 120.
The shorter slot alone was as loose as the limit that had been undone, so `calm_wait` was added. The seven wipes passed with it, and so did the whole scenario, in one run each.
