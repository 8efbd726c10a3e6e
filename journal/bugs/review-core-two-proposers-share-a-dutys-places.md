# Two proposers shared one duty's places in the inbox

**How it showed.** On one core: three decoys from another proposer, for the same position and rank, let junk push out the honest first rank's opener. A duty has two proposers around a change of schedule.

**Cause.** The three places were counted by duty alone.

**Fix.** They are counted by duty and proposer. Within a rank, everyone's first block is kept before anyone's second, so that more proposers do not crowd out an honest one.

**Test.** `TestTheOldSchedulesFirstRankLeavesTheNewOneItsPlace`.

**Cost.** None.

**Tried against it.** The test names the second proposer by hand. No change of schedule was played.
A second reader saw it fail without the fix.
