# Blocks paced by the network

**The problem.** On links of 160 ms a transfer waited for its block for longer than for both votes. The floor there is four links and one gap: 0.89 s with blocks 250 ms apart, and 1.39 s at 750.

**The design.** A block may be dated one turn after its parent. A proposer leaves the median time that its last 15 blocks took from arrival to notarization, rounded up to whole turns. Nodes need not agree.

## The first attempt

It was not shipped. On real processes it took the p99 from 1.51 to 1.29 s on 160 ms links, and from 0.92 to 0.46 s on links of 5 to 40 ms. But with 7 of 24 just killed it went from 2.04 to 4.06 s. This is what changed since.

| Fault | Change | What it gave |
|---|---|---|
| A trip of 251 ms doubled the gap | Up to 312 ms counts as one turn | Not measured alone. Rounding to the nearest turn lost where a vote takes three links, 2.24 s against 2.13, since blocks queued |
| An empty parent meant 750 ms, whatever was waiting | The proposer builds in each turn, and drops an early block that is empty | Not measured alone |
| A rank that had just died cost six turns | Two turns, while the pace is one turn and no backup has raced | Not measured alone |
| Tallies were dropped after two rounds, before their participation sample was due | They are kept for a slot, and a stalled round has a sample of its own | Without the latter, two slow engines of five were never named as late |
| Only an execution of 125 ms slowed the pace | The gap is at least eight executions | Shown in unit tests only |
| A store's 2,048 blocks were 8 minutes | It also keeps 25 minutes | |

Counts that stand for trips need no change: the mempool's four blocks, the engine's unfinalized blocks, the rounds that are forecast, and rule 12's two rounds. Eras and epochs go by slots.
Snapshots stay 320 blocks apart, since older nodes expect those heights. One is then on offer for 160 s and not 8 minutes, and a reader keeps it for longer.

## Measured

24 nodes on 16 cores of an AMD EPYC at 104 transfers a second, with `experiments/cometbft/compare.sh`. Another case ran on the other 16 cores, and the host withheld a tenth of the processor time.
Half of CometBFT's runs failed, probably because two networks wanted the same ports, so it has one run where Larchmont has two.

| | p99, s | Cores a node | CometBFT's p99 |
|---|---|---|---|
| Links of 160 ms | 1.31, 0.95 | 0.145, 0.133 | 1.49 at best |
| The same, with 7 just killed | 2.15, 2.18 | 0.132, 0.104 | 3.04 |
| Links of 5 to 40 ms | 0.40 | 0.125 | |

In the better run each stage took 174 to 179 ms, so 60 ms lie between it and the floor. With 7 killed, a tenth of the gaps were 750 ms or more, which is too many for the six seconds in which the dead look online.
The likely cause is that a node which had just started misjudged a slow voter as absent, and then passed nobody over for 64 s, at three turns a dead rank. Such a mistake now counts for three slots, and a dead rank then costs one turn. The table is from before that. One run after it, on six cores, gave 1.08 s with 7 killed, and 1.34 s counting the first seconds of the load, which the table leaves out.

## Long runs

Three times the rounds are three times the draws, and an attacker can end an era at its first place for a seed three times as soon. These are stalls of over 96 s in 2.3 hours, by `experiments/long-runs`.

| | A third | A fifth | A tenth |
|---|---|---|---|
| The first release, whose hostile rounds take 8.7 s | 0.33 | 8e-4 | 3e-7 |
| 250 ms, a seed every 4,096 rounds, rounds of 7.3 s | 0.62 | 4e-4 | 3e-8 |
| The same with three places in an era | 0.45 | 3e-4 | 3e-8 |
| **The same with rounds of 6 s** | 0.03 | 2e-6 | 3e-11 |

So spacing the places is not enough by itself: the bound rests on hostile rounds being shorter where links are quick. On the slowest links that keep that pace, `linger` made them 1.8 s, and an attacker bred for four minutes 2.1 s.
Places chosen by time were not built, since an attacker can slow the chain until the place that suits it counts. Ending eras by rounds would triple the proofs that light clients need, and the rate at which stake can leave.

## A cheaper round

Signatures were about two fifths of the consensus process. On a busy machine `BenchmarkRound` took 7.4 ms, 6.9 with a cache of hashes, 6.9 with one weight less too, and 6.2 with the missing keys too, as means of two runs. Three changes were kept:
a certificate's key is the whole set's less the missing third, the first claim of a batch has no weight, and at the quickest pace a block is gossiped without the notarization that everyone has.

A cache of hashes to the curve was dropped. It needs signing from a point, which blst's Go binding offers only without its hardening against side channels.
A carried notarization cannot go unchecked merely because its statement is known, since peers ban whoever relays a false one. The five syncs of a round were left as they are.

## Equivocators, and two plans

`simulate waits --hosts 16 --attackers 5 --slots 200` gives these mean p99 waits over 18 seeds.

| | The first release | No fillers | Paced | Slashed proposers barred |
|---|---|---|---|---|
| `equivocate` | 5.11 | 5.97 | 5.94 | 4.29, on 12 seeds |
| `withhold` | 9.07 | 9.43 | 9.07 | Nobody is slashed |

A doubled round still needs a backup, but each key now spoils only the rounds before its conviction. That does less against an attacker with many keys than against these five.
Nothing was changed for the withholder. Its mean is set by one or two long seeds, so the earlier 8.8 against 10.1 was within the noise.

Where the stake is split between two plans, a transition block now gives way to an empty one after two slots. Rounds go on until the later plan's threshold too is crossed, and then operators must still agree.

## A validator that is slower than the quorum

The pace took every turn from an honest validator whose engine is slower than a trip of votes. Each round is over before it can notarize, so it looks absent and has no window.
Its own gap of eight executions is also longer than the others', so a backup's block is notarized before it makes one, and nobody learns of the mistake.
In the simulator, one validator of ten made these blocks in 200 s. Version 1 gave it its full tenth in each case. On real processes two slowed nodes of ten made 25 of 184.

| Its engine is slower by | 30 ms | 60 ms | 150 ms | 220 ms |
|---|---|---|---|---|
| Links of 5 to 40 ms | 81 of 744 | 0 of 800 | 0 of 800 | 0 of 800 |
| Links of 160 ms | 80 of 724 | 72 of 656 | 72 of 656 | 0 of 800 |

| Remedy | Verdict |
|---|---|
| It notarizes late, after it has left the round | Not built. That is harmless to safety, but rule 8's record and the remote signer both refuse a vote below their position |
| Finalize votes count like any other | Not built. Each rank whose engine is down or catching up would cost up to a second |
| A rank that finalizes keeps one turn while the pace is quick | The first trial. It was held back for a failure that proved to be a test's own. Busy engines slow the pace, and a slower one is outpaced there too: it lost 11 turns of 11 before the remedy |
| **A rank that finalizes keeps one turn at any pace** | Kept. Each rank whose engine is down while its consensus process runs costs 250 ms, as in the first release |

A window is of no use to a node that does not propose in it. So a node's own slowness now never takes its gap past the median of the others', plus a turn if it notarizes. That turn lets all of them slow down together.

These are the turns that one slow validator of ten kept in 80 s of the simulator, before and after. It also builds up to 150 ms slower.

| Its engine is slower by | 30 ms | 60 ms | 150 ms | 220 ms | 400 ms |
|---|---|---|---|---|---|
| Links of 5 to 40 ms, before | 31 of 31 | 0 of 35 | 0 of 35 | 0 of 35 | 0 of 35 |
| After | 32 of 32 | 35 of 35 | 35 of 35 | 33 of 34 | 5 of 31 |
| Links of 160 ms, before | 31 of 31 | 26 of 26 | 25 of 26 | 0 of 30 | 0 of 35 |
| After | 31 of 31 | 30 of 30 | 30 of 30 | 31 of 31 | 5 of 30 |

On real processes, two nodes of ten were built to hold each verdict of their engines for 100 ms. They made 14 of 265 blocks before, and 61 of 327 after. That was one run each on a crowded machine, whose p99 waits were 0.92 and 1.90 s. In the second, nodes that were not slowed stalled too.
With `slow_engine` at a factor of 32, on full processors, they made 27 of 474 and 31 of 485. Such an engine is stopped for 155 ms at a time, and probably cannot build in one turn.

**What is left.** No participation sample covers finalize votes, so a validator must be among the quickest two thirds to finalize once in three slots. A second sample would cost every node a pairing a slot, and was not built.

**What it costs.** In `simulate waits --quick` with 24 hosts, over three seeds, the p99 stayed 0.35 s on links of 5 to 40 ms, 0.37 s with 7 down, and 0.95 s with 7 down on links of 160 ms.
With 3 attackers of 10, over six seeds, eleven of the thirteen attacks gave the same mean p99 as before, on quick links and on slow ones. These two changed:

| Mean p99, s | Links of 5 to 40 ms | Links of 300 to 800 ms |
|---|---|---|
| `withhold` | 3.49 to 3.40 | 8.15 to 8.58, over 24 seeds |
| `drop` | 3.78 to 3.96 | 7.38 to 7.38, without one seed each |

In that seed the droppers stayed on another block than the honest nodes, and went on dropping three hosts' votes. That leaves four votes of ten, so nothing was final, before or after.

A second look found a further cost, on 10 simulated hosts with links of 100 to 200 ms. We kept the rule, since without it a validator that is only 60 ms slower earns nothing.

| p99, s | Before | After |
|---|---|---|
| Three engines are down, and their hosts still finalize (8 seeds) | 0.96 to 1.02 | 1.55 to 1.74 |
| Three engines are very slow (8 seeds) | 0.97 to 1.72 | 1.59 to 4.06 |
| Two are slightly slow (2 seeds) | 1.48 | 1.22 |
