# Stake moves more slowly than the documents said

**How it showed.** They said about 85 minutes. In the simulator, on its usual links of 300 to 800 ms, an exit took 135.

**Cause.** The 85 minutes are for rounds of 0.75 s, which is the least. These took 1.17 s, so an era had one seed, and a change that missed it waited for a whole era.

**Fix.** None to the rule: this is part of the cost of [the rarer seed](turns-K3-a-run-of-hostile-rounds.md). The documents now give both figures.

**Test.** `TestOnSlowerLinksStakeMovesWithinAnEra`.

**Cost.** A slashed validator votes and proposes for that long.

**Tried against it.** With a third offline on those links a round took 1.38 s, so 4,096 still fit in an era. The wait under an attack that slows rounds further was not played.
