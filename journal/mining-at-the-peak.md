# Mining at the peak

## The problem

When the load rose to 1,000 transfers a second before the handoff, the terminal block did not come. Three things fed each other.

1. Every hop executed a block before passing it on, so a full block took seconds to cross the network.
2. Meanwhile the other miners found rivals, each with the whole backlog, and every node executed those too.
3. The difficulty rule took the delay for lost hash power. It made blocks easier, so that there were still more rivals.

*Share* is the work that the winning chain gained, over what the miners were set to hash. If a block takes `T` to find and `d` to reach
the other miners, the share is `T/(T+d)`. A rule that holds the chain's interval at `T` gives `1 - d/T` instead, and has no resting point
once `d` passes `T`.

## The difficulty

| Option | Against |
|---|---|
| Count orphans, as Ethereum's EIP-100 does | Headers must carry and prove them, and a miner that rests while its engine works makes none |
| Allow time for each transfer of the parent | It assumes a delay and does not measure one. A slower network collapses as before |
| Go by the spread of intervals, which a fixed delay leaves alone | False timestamps widen the spread, and so lower the difficulty |
| Let a miner leave out up to `3T` of lost time | Its block can be a quarter heavier than an honest rival, which wins every tie |
| **A miner charges only the time that it hashed** | The figure cannot be checked |

The figure needs no check. It lies between 1 ms and the whole interval, so a block is never easier than under the old rule, and never
harder than a false timestamp could already make it. We attacked it in a simulated race (`work/race_test.go`: 20 honest miners, `T` = 1.5 s,
3,000 blocks). The attacker has 33% of the hash rate, and hears every block at once. Each cell gives the old rule's figure, and then the new one's.

| Delay | Attacker | Share | Attacker's part of the chain | Difficulty, against its aim |
|---|---|---|---|---|
| 0.5 s | none | 0.68, 0.76 | | 0.69, 1.01 |
| 1.5 s | none | 0.26, 0.51 | | 0.27, 0.97 |
| 3 s | none | 0.14, 0.34 | | 0.15, 0.88 |
| 0.5 s | backdates | 0.79, 0.87 | 0.41, 0.37 | 0.83, 1.60 |
| 0.5 s | postdates | 0.79, 0.81 | 0.34, 0.33 | 0.81, 0.91 |
| 0.5 s | withholds | 0.57, 0.65 | 0.56, 0.45 | 0.59, 1.21 |
| 1.5 s | withholds | 0.34, 0.52 | 0.93, 0.52 | 0.36, 1.29 |
| 1.5 s | withholds and backdates | 0.44, 0.62 | 0.71, 0.52 | 0.60, 2.10 |
| 1.5 s | withholds and postdates | 0.34, 0.39 | 0.93, 0.33 | 0.36, 0.62 |

No tactic that we tried does better than it did. What is new is that a third of the miners can make blocks about twice as hard, which
costs the day nothing, since the threshold counts work. Selfish mining still pays, as on any mined chain with a delay this long.

The rule is a little generous when miners hear of a block at different times, since those who hear first have hashed longest. In
rehearsals the median difficulty stood between 0.8 and 1.1 of its aim.

## What each remedy is worth

The stand-in for crowded machines has 24 nodes with four peers each, whose engines run for a sixth of the time. Each figure is one run of
two or three minutes, so a share is good to about 0.1. *Delay* is the median time from a block to a miner's template on it.

| | Share | Delay, s | |
|---|---|---|---|
| At 104 transfers a second | 0.65, 0.72 | 0.6 | |
| **At 1,000, with no remedy** | **0.17** | 7.3 | The difficulty fell to a sixth |
| **With all** | **0.50, 0.44, 0.49** | 1.8, 2.4, 2.1 | |
| Relaying after executing, and no rest | 0.34 | 3.6 | |
| The old difficulty rule | 0.41 | 1.9 | The difficulty had fallen to 0.57 |
| Every rival is executed | 0.47 | 2.1 | A losing block takes 468 ms, against 1 ms |
| Miners do not rest for their engines | 0.45, 0.45 | 2.7, 2.8 | Weak evidence, since delays vary as much between runs |
| Templates have no time limit | 0.52 | 1.8 | |
| A block does not wait for its parent | 0.57 | 1.8 | Only one came before its parent |

Only early relaying and the difficulty rule show in the share. Leaving rivals unexecuted saves processor time, which the stand-in's engines do not take from
each other as a crowded machine's do. Waiting for a parent is for a node that has missed a block, and was not measured apart there.

The time limit on templates bought nothing at this load. At a quarter of a block time, as in these runs, it left slow engines carrying as few as
700 transfers a second. It is now a half, and guards only against a backlog, as after an outage.

On `busy-before` the share was 0.21 with no remedy, and no terminal block had come after 325 s. With them it was 0.57, 0.55, 0.66 and 0.55,
against 0.81 and 0.63 at 104 a second: about four fifths. On the stand-in it is about seven tenths. Two of those four runs passed. One missed
`wait_p99` (7.4 s), and one missed that (9.6 s) and `catch_up_time` (48 s). In a fifth the machine was overloaded after the terminal block, for a
reason that we did not find.

## Catching up on 20 Mbit/s

Engines that returned after 50 s never reached the head while blocks were mined. Eight legs of 8,192 transfers shared the line, so none
arrived in the 5 s after which a fetch counts as stalled, and each new head then started another fetch of the same blocks.

| | Back at the head |
|---|---|
| At first | 225 s, well after the handoff |
| Legs of 1,024 transfers, and no stale mempool sent to new peers | Still after the handoff. Transfers took more of the line than blocks |
| The same, and 10 s before a fetch has stalled | 164 s |
| **Small legs, and two upstream peers for transfers while behind** | **32, 29, 32 and 47 s** |

Each upstream peer pushes every transfer until it is pruned, and on a full line the pruning comes too late to empty it.

An engine also serves the chain's recent growth on top of `serve_mbit_s`. That is arithmetic, not a measurement: above about 3,000 transfers a
second the chain outgrows 5 Mbit/s, and a node with one server would never gain.

## A fetch that never ended

`busy-before` was then run on machines of eight cores, which its 32 nodes and the lab nearly fill. None of eight runs passed, and the slowest engine was back after 41 to 256 s.
The figures of the section above had been the lucky side of a cliff.

A returning engine took in 8 to 12 Mbit/s of blocks for minutes without gaining. Each new head began a fetch of its own, of the same blocks. A fetch counted as stalled if no whole leg came in 5 s, which
one full block can outlast. So up to three ran side by side, and each made the others stall. Legs now belong to no fetch, and a new head only moves the target
([the planner](../internal/execution/catchup/planner/planner.go)). Peers also no longer send a newcomer their mempools, and a miner [hashes while its engine works](stopgaps.md).

| `busy-before`, on two machines of eight EPYC cores | Slowest engine back, s | p99 wait, s | Share | |
|---|---|---|---|---|
| `5ab80a2` | 19 | 4.46 | 0.71 | Passed |
| `b8cbfa8` | 22, 16 | 3.87, 3.87 | 0.74, 0.59 | Both passed |
| `5e5db98` | 18, 18 | 5.03, 4.83 | 0.55, 0.60 | Both passed |
| `5ab80a2` at 104 transfers a second, on one machine | | | 0.58, 0.69, 0.76 | |

The code and the number of machines both changed between the failures and these runs, so they do not show what each is worth. On the stand-in for crowded machines
the share is now 0.65 and 0.73, against 0.72 and 0.76 at 104 a second. After the handoff, nodes that return to the peak on 20 Mbit/s
([narrow-return.toml](../scenarios/scale/narrow-return.toml)) were back in 17 and 24 s.

## Tried and dropped

- Sharing a leg between fetches that overlap. Engines were back in 32 s with it and in 29 s without. That was a wrong guess from two lucky runs: it is now the design.
- Leaving out of a template what had been in the mempool for under 0.6 s. Blocks were whole no sooner: 0.92 and 0.96 s, against 0.91 and 0.97.

## Not built

A template is still executed from scratch on each new head that holds transfers, which takes 70 to 140 ms on `busy-before`. That head has taken most of the last template's transfers, and changed the
balances that the rest were judged by, so there is little to reuse. The cost is hidden instead: the miner [hashes a stopgap](stopgaps.md) meanwhile, and a template that only empty blocks
have followed is moved to the new head unexecuted.
