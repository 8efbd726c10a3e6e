# CI ran out of time on a slow host

**Who found it.** CI, at `0b27f973`.

**How it showed.** It was stopped at its limit of 90 minutes, in the first rehearsals. The same commit had passed in 54 minutes on that machine an hour before.

| Step | Before, s | In CI, s |
|---|---|---|
| `simulate` | 234 | 983 |
| `unit` | 160 | 772 |
| `slow` | 701 | 2,290 |
| `e2e`, an hour later | 505 | 507 |

`disks`, `race_simulated`, `race_long` and `attacks` failed after 652, 2,195, 2,330 and 2,400 s. We did not get their logs. Each time is that step's guard against a hang
(10, 30, 30 and 40 minutes) and a plausible build, so we take them for timeouts.

**Cause.** For about 70 minutes the machine computed at a quarter of its usual speed or less, very likely because its host was busy. The run had no room for that:

- Its stages ran one after another, and each ended on a few tests that use one core. Most cores were idle then.
- The longest such tests started only in the third stage, some of them at a low priority among a hundred busy processes.
- Under the race detector one process ran all of the consensus simulator's tests, and another ran twenty of the mempool's for 1,115 s.
- Each of 211 slow tests linked its own program, and `unit` and `race` linked every program twice.
- The simulations synced their files to the real disk, 150 times a second each.

**Fix.** All that has no real clock starts first, at the lowest priorities and with its files in memory, and runs behind `unit` and `race`. Each package's tests are built once, and run one to a process.
The guards against a hang are 70 and 75 minutes. No test, seed, load or limit on the product changed. The whole networks still wait for a quiet machine, but only until minute 55.

**Checked by** a model that did not write it, which found the same tests and seeds, and none less strict. It also found a step that could vanish and two kinds of failure that went unnamed, which are mended.
Three guards against a hang ran on the real clock, and could have tripped in the idle class: in `locks_test.go`, in `webhooks_slow_test.go`, and the simulator's watch on its own clock. They are now 20 or 30 minutes.

**Tried, and left.**

| Option | Result |
|---|---|
| Mend a hot spot in the simulators | The profiles are flat. No function has over 9% |
| `GOGC=1000` for `simulate` | 134 s of processor time for 24 seeds, against 146, and four times the memory |
| One core for each slow test of whole nodes | 115 s against 174, but fewer interleavings |
| No race detector for the simulators of one thread | It would save about 6% of all, and check less |
| More rehearsals at once | [A starved audit](ci-the-audit-on-a-starved-machine.md) has already failed CI |

**Test.** `.ci/run` itself. A host that is slow during the stages with whole networks can still fail them.
