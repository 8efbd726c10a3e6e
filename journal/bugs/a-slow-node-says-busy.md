# A slow node said `busy` to a handful of transfers

**Seen.** In two runs of six of `tight-handoff`, nodes on the old rules refused transfers as `busy`, which breaks `live`. [With a quarter less processor time](../../experiments/returners/tighter.toml) it came again.

**Cause.** A call that had no turn within a second was refused. That rule is for a crowd of calls, but it went by the clock alone, and a starved node can go a second without a turn when a dozen wait.
Their refusals cost it more than taking them would have, since one turn checks up to 128 together, and each merchant then called another node.

**Fix.** When the second is over, transfers that are few enough to share one turn go to the front, even beside a late block. A longer line is refused as before.
So is any that has waited 4 s more, which takes workers that are stuck. `TestTransfersThatOneTurnCanTakeAreNotRefusedByASlowNode` and `TestOverdueTransfersShareOneTurnBesideALateBlock` show it.

**Measured** in one pair of runs of that scenario, on a very busy machine, so no controlled one. Without the fix legacy nodes refused 3 first offers of 3,350 and left 236 unanswered. With it they took all 2,678.

**What it does not mend.** The lab's merchants give up after 2 s, and the check does not count a call that had no answer. A node that is stalled for so long still takes nothing.

A model that ran its test 150 times saw it fail once. A call judged the crowd and left it under two holds of the lock, so several could count one another and all be refused. That is now one step: 49 runs in 10,000 failed before, and none after.
