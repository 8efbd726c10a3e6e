# Does the simulation find what the audit found?

**The problem.** Our review of `8daf8ec` found most of its defects in code that no simulator ran. [`simulate network`](../docs/rehearsals.md#in-virtual-time)
now runs whole nodes. To learn what that is worth, we took out each fix of the review's sections A (a peer), B (a little stake or money), D (a miner)
and G (clocks), one at a time, and played a scenario that is aimed at it, twice. [The edits](../experiments/fixes-taken-out/cases.py) match `9a464c6`, and G10 was played with the longer scenario described below.
They bring back a defect's cause in today's code, which is not always the code that was reviewed.

**The result.** Of 34 findings the simulation finds 13. For all 34 a unit test fails, and `cases.py` names each.
As a control each of the 19 scenarios was played twice with nothing taken out, and passed.

## Found

| | The defect | Scenario | Plays that failed | On what |
|---|---|---|---|---|
| A1 | Free work stops every node | `free-work` | 2 | About 70 s of `syncing` with no fault |
| A3 | Padded blocks keep the survey open | `padded-blocks` | 2 | Recovery took 51 s, where 15 are allowed |
| A6 | Squatters leave a newcomer no honest peer | `squatters` | 2 | Idle `syncing` |
| A7 | Dripped headers keep a node stale, and serving | `dripped-headers` | 2 | *Labelled* |
| A8 | False offers hide the real snapshot | `false-snapshots` | 1 | Idle `syncing` |
| D1 | Miners rest for blocks dated ahead | `warped-time` | 2 | Idle `syncing` |
| G1 | A missed postponement serves a frozen head | `missed-postponement` | 2 | *Labelled* |
| G4 | A slow clock serves a stale head | `slow-clock-cut-off` | 1 | *Labelled* |
| G5 | A boot on a fast clock silences a validator | `boot-with-a-fast-clock` | 2 | *Live* |
| G6 | A shared fast clock finalizes the future | `all-clocks-fast` | 2 | *Labelled*, *live* |
| G7 | The consensus layer refuses the right file | `missed-postponement` | 2 | *Labelled* |
| G10 | In 1970 a node bans its honest peers | `long-in-1970` | 2 | *Labelled* |
| G11 | A miner whose clock was fast stops | `miner-briefly-fast` | 2 | No terminal block came |

A1's fix has two parts. With only the missing header rule taken out, the plays pass, since no unproved claim stops a node any more.

## Not found

| | Why not | Tested in |
|---|---|---|
| A5, A9, B4, B7, B8, D2, D6 | The harm is memory, bandwidth, disk or the processor's time. The simulation puts no price on those, so no promise breaks. A5, A9, B7 and D6 were played, and passed | `p2p`, `state`, `mempool`, `chain`, `execution/catchup` |
| B1, B2, B3 | They need an attacker with stake, who forges partial aggregates, grinds keys, or proposes on a chain of false payloads. The lab's faulty validators do none of these. A stranger's false payloads did no harm | `route`, `execution/catchup` |
| D3, D4, D5 | They need a miner who builds a particular fork and shows it at a particular moment. No tactic does | `mempool`, `chain`, `catchup/planner` |
| B5, B6 | The scenario's dust comes from one payer, after the deposit block, and in too small a number to fill the stake queue | `chain` |
| A2 | Strangers offered payloads dated 2^63, and no engine hung. We did not find out what else stopped them | `chain` |
| A4 | No node was made to restart from a checkpoint. By reading, the stranger must bring a finalization before the honest peers do, and it can only copy theirs | `consensus/catchup` |
| G2, G3 | A slashable vote needs a rival block in the very round that the node has forgotten, and `boot-in-1970` brought none. Nor can a machine be put back with its memory | `core`; a planted bug in [the core's simulator](simulator.md) |
| G8 | The other validators propose in the barred ones' place, and the checker does not count each one's blocks | `core`; the core's simulator, in 21 seeds of 60 |
| G9 | It needs a restart during an outage, with no boot node left afterwards. No scenario has that | `p2p` |

Only the first row is beyond the simulation by its design. The rest lack a tactic, a scenario or a check that could be written.

## What the trial found in the lab
The first round found three faults of its own.

- `false-snapshots` never needed a snapshot. Its peers had pruned nothing yet, so the node replayed the chain. The row above was played with the disk lost 40 minutes later. The scenario now has shorter slots instead, and requires a snapshot. In that form, at `af46f44`, both plays failed without the fix and both passed with it.
- `long-in-1970` lasted 5 minutes, and the false ban comes after 18. It now lasts 20.
- Without D1's fix a run never ended. The lab waited for the terminal block as long as the total work rose, and the attacker's blocks added a unit now and then. That wait is now bounded.

So two of sixteen attacks had passed without touching their target. A scenario shows something only once it has been seen to fail.

## What real time cannot reach
The three scenarios of [scenarios/long](../scenarios/long) were played once each at `9a464c6`, on one core. CI does not play them.

| | Virtual time | Real time | |
|---|---|---|---|
| `many-eras`: over 100 eras, and nodes that sleep through them | 2 hours | 13 minutes | Passed |
| `slow-snapshot`: 1.6 GB through 2 Mbit/s, with a power cut | 6 hours | 8 minutes | Passed |
| `days-before-the-handoff` | 76 hours | 29 minutes | Passed |
