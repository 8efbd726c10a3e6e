# Fixing the set before its seed can be known

**The problem.** A slot's proposer is `hash(seed, slot) mod total stake`, laid over the members in order. Whoever proposes the
last blocks before a boundary knows the seed early, and could still change the set: cancelling a queued deposit took effect
at once, and any other change after 16 slots. Each subset of 23 queued deposits gives another total, and so another schedule.
The audit (E1) searched them, and with 30% of the stake took 116 to 148 slots in a row. Nothing that it did was slashable.

| Option | For | Against |
|---|---|---|
| Draw from the last era's set with this era's seed | Holds whatever kinds of change are added later | The state and the verifier need one more set. Slashed and departed validators keep proposing for an era, up to 4,096 slots, unless every change ends two eras |
| A draw that a change of set does not reshuffle (rendezvous hashing) | Leaving can then only lose slots | 1,500 hashes a slot, a logarithm in a consensus rule, and a depositor who foresees the seed can still search for keys |
| **Let nothing young count: no deposit, cancellation, exit or slashing** | Local to one function, and a property that a test can state | Joining and leaving take 96 s, not 32. A slashed validator keeps its vote for those 96 s |

The first and the third are equally strong for the same span, since both fail only if the attacker makes every block in it. We took the third.
`TestNothingInTheLastThreeEpochsBeforeABoundaryChangesItsSet` plays two chains that differ in any way at all during the span.

Slashing had to be included. It costs a stake, but twenty small stakes out of 450 buy a million schedules.

## How long the span must be
Our first guess was 32 slots, since 30% of the stake draws 32 in a row once in 10^13 eras. That forgot withholding. A run of k
slots before a boundary gives 2^k seeds, the best of which has a longer run, which gives more seeds in turn. It does not run away,
because each further slot of run needs three times the seeds and brings only twice as many. `experiments/grinding` finds where it
settles, over a century of eras:

| Stake | Longest run of an era, in slots, without withholding: median, 99th percentile, most | With up to 2^40 seeds tried |
|---|---|---|
| 10% | 3, 5, 9 | 5, 7, 10 |
| 20% | 5, 7, 13 | 8, 11, 16 |
| 30% | 6, 10, 16 | 15, 19, 26 |
| A third | 7, 11, 18 | 19, 24, 30 (31 in another run) |

The best of many schedules is drawn from a formula. Played out for 256 schedules it gave 11.22 slots, and the formula 11.29.
So 32 was within one slot of what a third of the stake reaches, and the span is 48.

**What is left.** A third of the stake can hold transfers back for about 38 s once an era, and for a minute once a century. An attacker
who can also silence every honest proposer for 96 s, by flooding them one after another, can foresee a seed and steer again.

## With turns, the span is counted in reveals
The figures above are for one proposer a slot. With [turns](turns-attacked.md) an era has 10,900 rounds, and a first rank can keep its round
open until the votes for a backup begin: 2.5 s, plus the patience that unfinalized rounds bring. `experiments/grinding` then gave:

| Stake | Longest run of an era without withholding, in rounds (seconds): median, 99th percentile, most in a century | With up to 2^40 seeds tried |
|---|---|---|
| 10% | 4 (16), 5 (22), 11 (66) | 5 (22), 7 (36), 11 (66) |
| 20% | 5 (22), 8 (42), 14 (91) | 10 (57), 12 (74), 18 (127) |
| 30% | 7 (36), 11 (66), 18 (127) | 17 (116), 21 (158), 26 (213) |
| A third | 8 (42), 12 (74), 19 (138) | 22 (169), 26 (213), 35 (330) |

So 96 s would be passed in every era. What makes a seed a surprise is an honest reveal, not time, and a change now also waits for 64 reveals,
against the 35 that a third reaches. The state keeps the slots in which the last five batches of 16 ended, so the wait is 64 to 80 reveals:
60 s at most when all is well, which the 48 slots cover. Fillers no longer add to the seed, since each would double an attacker's choice.
The count assumes that honest first ranks' blocks are not all orphaned; an attacker who can silence them can still foresee a seed.

That was worse than without turns, 169 s an era against 38 s, and over the two minutes that a transfer should wait at most.

## Shorter runs, and less patience for them
A run costs its rounds times the length of each, and we cut both.

**The seed is taken only after every 16th round of an era.** The attacker could time a boundary with a deposit, and so had 10,900 places at which
its run might end. Now it has 680. Boundaries come when they did, and take the mix as it last stood, so a stall cannot hold one back. A change
is aged against that moment too, and waits up to 16 rounds longer. The count restarts with each era, or the length of one would shift the next one's places.

| Stake | Longest run of an era, in rounds (median, 99th percentile, most in a century): no withholding | Seed after any round | **Every 16th** | Every 32nd |
|---|---|---|---|---|
| 10% | 4, 5, 9 | 5, 7, 11 | 5, 7, 10 | 5, 7, 10 |
| 20% | 5, 8, 13 | 10, 12, 18 | 8, 11, 17 | 8, 11, 16 |
| 30% | 7, 11, 18 | 17, 21, 27 | 15, 19, 26 | 14, 18, 25 |
| A third | 8, 12, 20 | 22, 26, 33 | 18, 23, 30 | 17, 22, 28 |

Every 32nd would save one round more, and double the added wait of each deposit and exit.

**Patience goes in cycles.** One patient round is enough for a finalization, but the attacker is paid the sum of them all. So the wait is counted
in turns, falls back to nothing every fourth round, and grows only at its peaks. It also no longer runs from the opener's date, which its proposer chooses.

`simulate waits --hosts 16 --attackers 5 --attack linger --vote-hops 2 --slots 16` plays a run of 23. The attackers see every vote as it is cast, and show
their block once a quorum has voted for the backup. The other columns are the p99 wait on links of 0.9 to 2.4 s, for seeds 1 to 3.

| Patience, in turns | Longest wait in a run | `crowd` | `scatter` |
|---|---|---|---|
| As before: up to 8, then 16, and 8 more every 8 rounds | see below | 27, 42, 52 | 35, 27, 34 |
| Always 6 | 93 s for 26 rounds | 23, 21, 25 | 35, 49, 33 |
| Always 8 | | 21, 22, 27 | 31, 37, 90 |
| Cycles of 0, 3, 6, 9 and up | 70 to 90 s | 21, 25, 58 | 41, 34, 34 |
| **Cycles of 0, 4, 8, 12 and up** | 84 to 102 s | 22, 21, 28 | 41, 32, 33 |

A wait that never grows would never finalize on links slower than it. We also thought of being patient only on evidence that links are slow, and found none
that would do. An attacker can make any block of its own look early or late, and votes may be quick while large blocks are slow.

**What is not shown.** Against the old patience this attacker lost its run to a backup part way, after 80 s at most, so the 169 s remain arithmetic. It may also lose
some runs now, and a cleverer one may stretch them further: it does not use its own backups, for one. At these rates the century's 30 rounds take about 135 s.

## One offence, one stake
A slashed key is forgotten after the withdrawal delay and may be staked again, and the old evidence then burned the new stake (E4).
Keeping every slashed key for ever would let the state grow without bound. Instead a stake answers only from its first set on,
and evidence dated after its block is invalid. Without the second rule, two blocks signed for a far future slot would burn every stake
that the key ever had.

The limit of 64 waiting pieces of evidence (E8) is gone: each piece names a new offender, so the set's size is bound enough. The
largest offences go first, since a block carries only two.
