# A deadline for a late proposer

**Problem.** In the slow moments [on 3,200 nodes](where-the-time-goes.md) no block was signed for about 2 s. Then two ranks signed within 620 ms, and the round was not finalized.
[The earlier rules](rival-blocks.md) have a proposer give way only once it has heard of its backup's block, and go by its own slack, which is largest on a starved node.

## Making the simulator show it

`simulate waits --hosts 20 --down 4 --starved 2 --link-min-ms 165 --link-max-ms 215 --vote-hops 3 --block-hops 2 --fill-ms 150` has a fifth down, a tenth starved, and headers that come before their blocks.
Nearly all its slow rounds look alike. The backup signs 1.75 s after the parent, and the starved first rank within 600 ms of it, mostly too soon to have heard. Its header reaches voters just after they have voted.

## Options

The mean p99 in seconds, over 4 to 12 seeds of 400 or 500 slots. Seeds differ by up to 0.5 s. "All starved" is `--hosts 16 --starved 16 --starved-ms 400 --fill-ms 150`.

| | Two starved | All starved | Under attack |
|---|---|---|---|
| Before | 4.93 | 6.67 | |
| Voters wait 3 turns before they vote for a backup, and a late proposer that has heard of it gives way sooner | 4.81 | 6.57 | |
| That, and a proposer drops its block once its backup is due, heard of or not | 4.70 | 6.84 | |
| That, and a node has no more slack than the quorum's rounds give reason for | 4.53 | 6.91 | `withhold` 9.4 to 11.8, `scatter` 5.6 to 7.2, `equivocate` 7.7 to 9.9 |
| That, and a window of 3 turns after a parent that came early | 4.56 | 6.92 | |
| **Only while the quorum is prompt: no slack, and a deadline one turn before the backup's** | **4.38** | 6.72, against 6.70 on the same seeds | Below |

Before starved nodes had slack in the simulator, the base was 4.64. Giving way sooner alone then gave 4.62, the deadline alone 4.28, that a turn earlier 4.08, and windows of 6 turns 4.84.
A window of 3 with the voters' wait gave 3.84, but 7.5 where all were starved.

The voters' wait is what helped `withhold`, whose blocks come late on purpose. The deadline helped `scatter`, which keeps the parent from an honest proposer. So the wait went, and the deadline holds only
while each of the last three payloads was voted for within a second of its date. That also leaves a network that is slow everywhere as it was.

The price is that a slow validator loses a turn, and its fees, where it used to spoil the round and often win it. On short links there is no deadline, since a proposer hears of its backup in time.

## Under attack

The mean p99 with 5 attackers of 16, over 4 seeds of 300 slots, or 16 to 24 where there is a star.

| Attack | Before | After | Attack | Before | After |
|---|---|---|---|---|---|
| `withhold`* | 10.0 | 10.0 | `scatter`* | 6.0 | 6.2 |
| `spoil` | 4.2 | 4.2 | `linger`; `outlast` | 80.5; 87.2 | 80.5; 87.2 |
| `equivocate` | 7.7 | 7.7 | `whisper` | 13.7 | 13.7 |
| `forge` | 6.2 | 6.2 | `usurp`* | 8.0 | 8.0 |
| `ambush` | 11.2 | 11.2 | `silence` | 8.2 | 8.0 |
| `crowd` | 6.7 | 6.7 | `drop` | 7.3 | 7.3 |

The first four seeds of `withhold` alone gave 9.4 and 10.4, and those of `usurp` 7.5 and 8.1, so four say little. They were not run at 1,000 a second.

**A bug that a test found.** The first version also dropped the first block of some eras. That round begins with a finalization, so nobody's window had begun when its deadline passed.

## A wider gate, which did not pay

[On 3,200 nodes](where-the-time-goes.md#full-size-again) the p99 was one round at terminal+7 s, in which a starved second rank signed 200 ms after the third. It had no deadline, since the quorum was then taking just over a second.
So we tried a wider `promptTurns`. These are mean p99s in seconds, over eight seeds. "The switch" is the first command above with `--down 3 --fill-ms 300 --jitter-ms 250`.

| `promptTurns` | The switch | Two starved | All starved |
|---|---|---|---|
| **4** | 5.42 | 4.38 | 5.74 |
| 6 | 5.20 | 4.39 | 5.89 |
| 8 | 4.87 | 4.29 | 6.08 |
| 8 for the deadline, and 4 for dropping the slack | 5.57 | | 6.35 |
| 4 for the deadline, and 8 for dropping the slack | 5.34 | | 6.08 |

No attack of eleven got over 3% worse at 8. But real processes that all starve did: `tight-handoff` ran in turn, three times two runs each.
On a quiet host 4 gave 7.9, 8.2, 8.5 and 8.7 s, and 8 gave 8.1, 8.4, 9.1 and 9.5. While the host withheld time, 4 gave 11.0 and 12.4, and 8 gave 15.3 and 19.6, though it lost less.
That is the beginning of a collapse, for half a second elsewhere, so 4 stays. The trial is `f7ef19c6`.
The two cases differ in whether the same nodes are slow each time, which no node measures today.

## The backup's route

Aggregators dialled a backup only if the first rank had been silent for 40 s. Any other backup's block went by gossip, in four hops and with no [parity](parity.md). They now dial the first two ranks that look online,
which is one more handshake a round for each. By arithmetic that takes 300 ms off such a round. No simulator has it.

## Sums, which did not pay

`simulate votes --nodes 1600 --hosts 1500 --online 1200 --link-min 158ms --link-max 170ms --slots 18 --warm-rounds 8 --block-bytes 6500 --starved 10`, two seeds.

| A group's sum leaves | From a proposal to its finality, ms | The busiest node's cores |
|---|---|---|
| As built: at 1.05 times its part of a quorum, and then every 80 ms | 1,577, 1,567 | 0.065, 0.061 |
| At 1.1 times | 1,585, 1,612 | 0.061, 0.063 |
| Then every 30 ms | 1,554, 1,569 | 0.069, 0.073 |
| Then with each 4% more | 1,550, 1,548 | 0.065, 0.067 |

A vote takes 580 ms there, so timers can give 90 at most. The real 710 was counted from the median voter, and with a fifth down a quorum needs the 84th in a hundred, who was about 150 ms later.

## What stands in the way

On 400 real nodes with parity and without this deadline, one run of `switch-day-400` had a p99 of 5.83 s, where the code before parity and many other changes had 7.30. Trips were 440 ms.

- **Votes now set the pace there.** A trip of votes took 740 ms and blocks came every 750, so most waited for their parent's notarization. One that did not had its votes 575 ms after its signing.
- **A validator that has just died looks online for 6 to 8 s.** After the kill, one round lost 1 s to that and another 2.
- **A late or dead proposer still costs its window,** which is 1 s. With a tenth starved, over 1% of transfers meet one, so the p99 cannot be much under the calm one's 3.0 s and that second.
  A shorter window makes rivals on slower links. It needs ranks that say beforehand whether they are ready.
- **A consensus process's fixed cost is flat.** Of 39 thousandths of a core on 16 nodes at 1,000 a second, the scheduler and its monitor took 8, BLS at least 7, and reading and writing sockets 6. Nothing else was over 2.1.
