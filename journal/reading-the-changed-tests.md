# Reading the changed tests

A model that had not written them read the changes from `8cc7da15` to `e175370b` to existing fault tests, scenarios, checkers and CI,
and the 126 Go tests whose names are gone. No file in `scenarios/` had a limit, load or seed changed. It found 22 less strict, and another model has restored what it could.

## Restored

| Test | What it asks now |
|---|---|
| P15 | A node that restarts on its own disk knows all that was final a second before, even behind a cut. It held in seven scenarios. [Two earlier runs](promises.md) broke this form, when only a node that was lost or cut off had seen the last finalization. That may recur, outside CI |
| P60 | In all three stalls, blocks are made at two heights at most, and a transfer is called `pending` |
| Two planted bugs of clocks | A storm must break `clocks`. Seeds 22 and 25 do |
| Failed writes in the mempool's upkeep | Each write of an upkeep after a reorg fails in turn, and the power is cut before each. The unsynced block is lost too |
| Expiries across a kill | The newest outlive each of those cuts |
| A search beside a node that is away | It ends in 20 s if the node is back after 10, in 1 s beside a prompt node, and in 10 s beside frozen ones |
| Going back to mining | Under version 2 too, where it undoes three payloads or more |
| The audit's two rules on waits | A silence excuses only an answer within 2 s of it, as in P27 |
| CI's `unit` | It uses no cached results |

## Restored in part

| Test | What it asks now | Why no more |
|---|---|---|
| The lab's `outcome` | If no node showed the final block within a slot of `expired`, a quorum's votes must be logged, and the node may show no earlier block at any time after its answer | The old rule failed a correct node whenever the lab polled late |
| `TestALegacyNodeCanReadEachOfTheLastHours…` | The transfer is found in the hour's last millisecond, after a restart too | It may be found in the next. The old bound ended a scan of blocks, and a look-up by id needs none |
| Rehearsals under the first rules | `blackout` and `split` are played under version 1 in virtual time, with half the nodes and a tenth of the load | Whole, neither had ended after ten minutes. The audit and the promises' scenarios have real clocks, and a second play would double them |
| The lab's merchants | In those two plays all ignore `Retry-After` | Elsewhere three in four obey it. More calls make a busy lab late, which voids a run, and we have not measured that |

## Still less strict

| Test | How | Why it stays |
|---|---|---|
| The audit's "and is final" | A restart of the one engine that `pay` used, just after it exited, excuses it | No status can then be had of that moment, and the old rule [failed a correct node](bugs/ci-the-audit-missed-a-finalization.md) |
| A wait that ends early | It may come 4 s after a silence, and not 2, if a status from its node came as late | The old rule [failed a correct node](bugs/ci-the-audit-on-a-starved-machine.md) |
| `tight` | A slow machine no longer makes it harder | It [failed a correct node](bugs/ci-tight-measured-its-host.md), and still fails the first release |
| The refund's floods | A refund need not outbid a flood that blocks do not show | The old rule let a liar raise the fee. A model that tested the clients read the change |
| P34, on full blocks | A dearer transfer that was signed with under 10 s to live does not count | The first release's documents say that such a transfer waits, and the old rule [failed a correct node](promises.md) |
| The planted "barring every slot…" | A story must catch it, and no storm. None of 187 does | A new fault would redraw every storm, and so each planted bug's seed. Not tried |
| A snapshot's orphans | Beyond a pool's worth, the chain only saves them | A node keeps its own clients' transfers. `TestOrphansThatThePoolHasNoRoomForEnterAsItDrains` asks for all of those after a snapshot |
| A legacy node's offers | It need not pass on what a departed peer relayed | That peer keeps it. The test needs the old product |
| The word that a handoff is final | Two peers need not stand against three that mine on | It needs [the old rule](the-logs-shelf.md) |
| A feed's `now` | It may be 4 s and a block early | The changelog says so |
| The audit's nodes | They run with `GOMAXPROCS=2`, so fewer races can show | Nothing else keeps their write buffers small enough to flush under the day's load |
| Property tests in CI | They draw the same cases on each run | A failure in CI must be repeatable. A plain `go test` draws new ones |
| `.ci/guide` | Its limit is 15 minutes, and was 180 s | It guards only against a hang, and covers a build and two installs |
| Guards against a hang | Those of CI's steps, and three in tests, are 20 to 75 minutes | [A slow host](bugs/ci-ran-out-of-time.md) tripped four of them. None is a limit on the product |

## The rest

**As strict, or stricter.** The rest of what was read, which includes the streaming checker, the known issues that became ordinary tests,
the narrow line (45 s, from 96), the long cut and stall, and the kills at each step of the handoff. Those last three still play version 2.
`TestANodeThatIsAloneOnAFastClockProposesNothing` had to change: we ran its old form, which passes but no longer catches its planted bug.
Tests of the webhooks' schedule, cramped pursuits, probes and passing over pruned blocks went with those mechanisms, and were not matched case by case.

**Not read.** Changes to other tests that kept their names, the SDK's tests, most of the simulators' and the rehearsals' own code, and `promises.md`.
Some successors in `fetch`, `archive`, the planner and the mempool's migration were matched by name alone.
The recorder, `flood`'s replays and the moves to a virtual clock [already have a verdict](promises.md). Only four planted bugs and that one story were run.
