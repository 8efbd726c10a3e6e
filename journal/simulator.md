# A simulator that can fail

The simulator passed on its first run, which told us nothing. Two things were needed before we believed it.

**Planted bugs.** Switches in the core would ship in the node, and a copy of the core would drift. Each bug is instead one
string replaced in the real source, which `go run -overlay` compiles; the test fails if the string is gone. All sixteen are caught
within the default 200 seeds, most by the first few. The two that weaken rule 12 are the hardest (seeds 29 and 85 when first
planted): they need a lost disk during a round with rival openers.

**Attackers that hurt.** At first, finality with the attackers left on was *faster* than with them silenced (p90 16.8 s
against 23.5 s over 1,500 seeds). They were casting their honest votes too, and those who equivocated were slashed out of
the set within an era. Now they sleep until shortly before the healing, cast no helpful vote after it, and include
a spoiler, which times its blocks to split the honest votes and does nothing slashable. They still do not see the
whole network or plan ahead, as the attacker of `experiments/rule-check` does, so that study's tail is the one to quote.

**Result.** No promise was broken in 1,000 seeds (83 million steps), nor in 1,500 with the earlier attackers. Seconds from the
healing until a new payload was final everywhere:

| | Runs | p50 | p90 | p99 | Max |
|---|---|---|---|---|---|
| The rest silent | 1,000 | 6.8 | 22.4 | 48.3 | 70.9 |
| Attackers left on | 751 | 7.2 | 22.8 | 44.2 | 70.6 |

The default 200 seeds took 185 CPU-seconds.

The worst of the first 200 seeds (131) shows where the time goes. After a long stall patience is at its 8 slots, and a
validator that has just restarted may not finalize for two rounds. With exactly a quorum, that is three rounds of nine slots.
An era that closes just then would add to it, so the 96 s are not a proven bound even without attackers.

**Not covered.** Eras that end by age (4,096 slots; the registry's tests do that), forged messages (the verifier's tests), and
the real driver and vote collection (rehearsals). No run has yet produced the one slashable vote that rule 12 admits.
