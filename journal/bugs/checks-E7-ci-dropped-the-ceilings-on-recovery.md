# CI dropped every ceiling on recovery

**How it showed.** CI plays each rehearsal with `--promises-only`. So `blackout` passed whether finality returned in 12 s or in 95, and strangers who kept a node syncing in short spells failed nothing.

**Cause.** Rehearsals share the machine there, so that flag left out every ceiling on time, and not only those on waits.

**Fix.** With that flag, `recovery`, `catch_up_time` and `idle_syncing` are now held to three times the scenario's target. `strangers` gains a target for `idle_syncing`, and every verdict prints the three figures.
CI also plays scenarios in virtual time, where a busy machine changes nothing, and [holds those to the targets themselves](checks-E8-what-ci-did-not-play.md).

**Test.** `TestABusyMachineExcusesOnlyALittleSlownessInRecovering`, in `lab/check`. Each of its three slow records passed before.

**Cost.** None to the node. `blackout` can still miss its 12 s on real processes, as [docs/performance.md](../../docs/performance.md) says, and CI fails it only at 36.

**Tried against it.** One run each on four cores, of a machine with a load average of 50 to 90. `blackout` was starved until it was void, and still recovered in 16.8 s.
In `strangers` the slowest node caught up in 17.7 s of the 90 allowed, and none said `syncing` without cause.
