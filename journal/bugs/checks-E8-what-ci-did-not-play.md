# CI played no attack, no peak and no fault of minutes

**How it showed.** `.ci/run` left out the 17 scenarios of `scenarios/attacks`, and all that reach 1,000 transfers a second. With under four cores it skipped every rehearsal, and exited 0.
The stories of `simulate years` were reported missing too, but `test/e2e/years` plays all five and their controls in the step `e2e`.

**Cause.** On real processes the peaks need a machine to themselves, and minutes of faults take minutes. The attacks came later, and were never added.

**Fix.** Two new steps, in virtual time and with every ceiling. `attacks` plays all 17. `virtual` plays four new scenarios:

| | |
|---|---|
| `small-peak` | 1,000 transfers a second through the handoff, on five nodes with lines of 20 Mbit/s. An engine is killed before it, and a node loses power after |
| `cuts-of-minutes` | A third is cut off for three minutes. Then the network is cut in half for four, and a node loses power meanwhile |
| `stall-of-minutes` | Half the stake is down for five minutes, and every consensus process restarts meanwhile |
| `outages-of-minutes` | A node is away for four minutes and loses its disk. Then all are without power for five |

With too few cores `.ci/run` now fails at once, unless `SKIP_REHEARSALS=1` is set.

**Test.** `.ci/run attacks virtual`. On two cores, `.ci/run` exits 1 and says why.

**Cost.** About half an hour of one core, of which `false-snapshots` takes six minutes. So both steps start in the first stage, which `slow` has joined.
In virtual time work takes no time, so `small-peak` cannot show a node that is too slow for the peak. `peak` and `busy-before` are still played by hand.

**Tried against it.** A seed does not replay exactly, so each scenario was played again and again, to see how near it comes to its ceilings.
All 179 runs passed, at least four of each. The worst recoveries were 7.5 s where 12 are allowed, and 4.1 where 15 are. The worst idle syncing was 0.4 s of 10.
The node of `false-snapshots` was back in 45 to 50 s, and would fail at 106.
