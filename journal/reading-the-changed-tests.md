# Reading the changed tests

A model that had not written them read the changes from `8cc7da15` to `e175370b` to existing fault tests, scenarios, checkers and CI,
and the 126 Go tests whose names are gone. No file in `scenarios/` had a limit, load or seed changed. These are less strict. None of the edits has been made.

| Test | How it is less strict | Follows the changelog? | Smallest edit that restores it |
|---|---|---|---|
| P15, in `judge/rules.js` | A node that restarts on its own disk need not know what became final behind a standing cut. A replaced disk is judged more strictly | No | In `floorAtStart`, always return `f.final.by(start - 1000)` for its own disk |
| The lab's `outcome` | `expired` needed a sighting of the final block within a slot. A quorum's logged votes now do instead, even if no node gathered them. A check of the node's own status is new | No | In `checkExpiries`, drop `signedMs` |
| P34, on full blocks | A dearer transfer that was signed with under 10 s to live no longer counts. The earlier verdict does not name this | No, but the first release's documents allow it | Drop `!hadNoTime(t, f)` |
| The planted "barring every slot…" | A storm had to catch it, and now only a story must. We played 187 of the 200 storms, and none caught it | No. Witnesses may be why | Take it out of `stories`, and give the storms that story's fault |
| Two planted bugs of clocks | A storm had to break `clocks`, and may now break `live`, as the shared jump does first. A story must still break `clocks` | No | Drop `"live"` from both "in a storm" rows, and hunt on past it |
| A snapshot's orphans | All had to come back. With more than a pool holds, the oldest now must not | In part: a node keeps its own clients' | Ask for all in "more than a pool", as clients' own |
| A legacy node's offers | It need not pass on what a departed peer relayed, unless a client sends it again | In part: the same | Restore `…RelayedOnceThatHasGone`, which needs the old product |
| Failed writes in the mempool's upkeep | Two tests failed each step of an upkeep in turn, and one then lost the unsynced block. Their successors sweep admission, migration and merging, and cut once after an upkeep | The log does, the gap does not | Run `cutAtEachWrite`, and a failing disk, over an upkeep after a reorg |
| Expiries across a kill | The test that a kill in a rewrite keeps the newest has no successor that we found | The same | Add `wantNewestExpiries` to that sweep |
| The word that a handoff is final | That of two peers had to stand against three that mine on. The case is gone, and a bare majority ends it. Liars are judged more strictly | No, only [the journal](the-logs-shelf.md) | Restore "three mine on", which needs the old rule |
| A search beside a node that is away | It had to end in 20 s if the node was back after 10, and in 1 s beside a prompt node. The successor is not timed | Searches changed, but no time is given | Time `TestANodeThatIsAwayForAWhile…`, and add the prompt case |
| `TestALegacyNodeCanReadEachOfTheLastHours…` | It no longer tries the hour's last millisecond, or the next | No | Mine a tip at each, and ask again |
| The audit's two rules on waits | A silence at any time in a call excuses an early answer, however much later. P27 asks that it end within 2 s | The release does, the width does not | Pass `sent: Math.max(call.sent, call.at - 4000)` to `mayBeReleased` |
| The audit's nodes | They run with `GOMAXPROCS=2`, so fewer races can show | In part: larger machines use more memory | Remove it, and keep the buffers small otherwise |
| Property tests in CI | They draw the same cases on each run | No | Default `RAPID_SEED` to 0 |
| CI's `unit` | It may use cached results. The steps under the race detector do not | No | Put back `-count=1` |
| `.ci/guide` | Its limit is 15 minutes, and was 180 s. It guards only against a hang | No | `timeout 180` |
| The lab's merchants | Three in four now obey `Retry-After`, so an unchanged scenario presses less in an overload | Yes | `impatient_share = 1` in the older scenarios |
| P60 | It is judged in one stall, and was in three. It no longer asks that transfers be taken | That blocks stop does | Bound the new heights in every stall, and require a `pending` |
| Rehearsals, the audit and most of the promises' scenarios | They play version 3 in place of the first rules, which a running chain still has | Yes | Also play `blackout` and `split` with `FirstVersion` 1 |
| Going back to mining, in `override_test.go` | It undid three or more unfinalized payloads, and now one at most | Yes | Also play it under version 2, with the old wait |
| A feed's `now` | It could be one block early, and is now 4 s and up to a block | Yes | None |

**As strict, or stricter.** The rest of what was read, which includes the streaming checker, the known issues that became ordinary tests,
the narrow line (45 s, from 96), the long cut and stall, and the kills at each step of the handoff. Those last three still play version 2.
`TestANodeThatIsAloneOnAFastClockProposesNothing` had to change: we ran its old form, which passes but no longer catches its planted bug.
Tests of the webhooks' schedule, cramped pursuits, probes and passing over pruned blocks went with those mechanisms, and were not matched case by case.

**Not read.** Changes to other tests that kept their names, the SDK's tests, most of the simulators' and the rehearsals' own code, and `promises.md`.
Some successors in `fetch`, `archive`, the planner and the mempool's migration were matched by name alone.
The recorder, `flood`'s replays and the moves to a virtual clock [already have a verdict](promises.md). Only four planted bugs and that one story were run.
