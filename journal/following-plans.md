# Nodes follow signed plans

## The problem

The runbook had four files for each of 3,200 operators: 12,800 installs. With 60% of the plans installed, payments stopped at the threshold for over 100 s, although every node had the file on its disk.
Putting the day off took as long as reaching everyone.

## The choice

An operator installs the beacon genesis, which now carries the upgrade. After that the engine installs a file that only moves the day. `revisions/follow.go` has the rules.
Following the genesis too, after a wait, was left out: it decides who rules, and a thief could draft one while only its own deposits exist.

## What a thief of the signers' keys would try

| Attempt | Answer |
|---|---|
| End mining in the past, or pin a block | A day's notice, in work above the node's own head. Pins are manual |
| Show a past threshold to a node that lags | It follows only while it serves a head and hears two thirds of the stake |
| Call the day off long after mining has ended, so that a private fork outweighs the terminal block | Only within 16 s of that block |
| Sign the highest number, which no file could replace | At most 256 above the installed one |
| Keep moving nodes, so that a change of signers never descends from what they run | Nothing is followed past a file that needs the operator |
| Time a file at the edge of the notice, so that 40% follow. Wait hours, and then add 27% of dishonest stake to hand off at that threshold | See below |

The last three were not in the first design.

No rule for following ends the last attack, since any deadline has an edge. Following once a third has done so only moves the edge. Letting a plan lapse would add a way for a true handoff to fail.
So the split is allowed, and made harmless: a late handoff needs over a third of the stake to be honestly on that plan, their host records say so, and a node serves no head past such a plan.
It costs the head's availability only where payments have stopped on a third of the stake anyway. It is lifted for a file that an operator installs by hand while stake is missing, as in going back to mining.

A model that tested these rules found four more attempts, which `revisions/thief_test.go` plays:

| Attempt | Answer |
|---|---|
| Put the day off by one block, 16 s late, again and again, while a private miner never rests | The 16 s bound the sum, until an operator installs a file |
| Wait for a node to restart, and forget that it left a plan by itself | `networks/followed.json` |
| Crowd the plan's file out of the 16 that peers list, or the 256 that a node keeps | With that many files, settings that a node cannot name count as a plan that has passed |
| Strand over a third of the stake at a terminal block, mine a private fork, and then have dishonest stake make up two thirds for the postponement | A node used to follow once two thirds had the file, and no longer does. The price: one that was down through a postponement and its old threshold needs its operator, or waits for the handoff |

The mined blocks of the few seconds in which a postponement races with the handoff can still be dropped, as under any racing file.

## How it is played

`scenarios/virtual/operators-asleep.toml` gives over a third of the stake no plan, and puts the day off in its last minutes. `test/e2e/operators/follow_test.go` has the one install, the thief and the stall, on real processes.
The lab's fault `postpone` now sets `manual_plans` on its targets, or they would no longer miss anything.
