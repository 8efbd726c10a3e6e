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
