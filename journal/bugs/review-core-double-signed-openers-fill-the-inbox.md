# Double-signed openers took every place that the inbox keeps

**How it showed.** On one core: a validator with 32% signed second blocks in eight turns, all as a first rank. Junk then pushed out the next round's honest opener, as [before the fix](backstop-B3-private-fillers-and-junk.md).

**Cause.** Gossip carries a turn's second block as evidence, whatever its duty, even in a far round. That is slashable, but a slashed validator now stays in the set for hours, with nothing more to lose.

**Fix.** The eight places are only for the node's round and the next two, and for three blocks of one duty at most.

**Test.** `TestDoubleSignedOpenersLeaveTheNextFirstRankItsPlace`.

**Cost.** None.

**Tried against it.** How much longer it made a stall was not measured.
