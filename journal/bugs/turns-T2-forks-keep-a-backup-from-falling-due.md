# Forks kept a backup from ever falling due

**How it showed.** Just under a third abstained, and fed one node 50 forks a second. They pushed the honest backup's parent out of its tree again and again. The node never voted for the backup, and the rest were no quorum.

**Cause.** A block's windows began when it was attached, and so again each time that it was fetched.

**Fix.** That of [T1](turns-T1-fillers-keep-a-round-from-opening.md): one clock for each position, started once.

**Test.** `TestForksDoNotKeepABackupFromFallingDue`: 598 s without the fix on three seeds of three, and 15 s at most with it.

**Cost.** None.

**Tried against it.** The review's own attack, and 20 attackers with drawn habits (`TestAttackersWithDrawnHabitsDoNotStopFinality`).
