# An attacker's `here` votes kept a cut-off node serving

**How it showed.** A quarter of the stake ran its key on both sides of a cut. A node served a head without a block that had been final for 70 s.

**Cause.** `here` votes leased the head, and can be sent to a minority without being slashable.

**Fix.** [The rule for stalls](heads-K10-both-sides-of-a-cut.md).

**Test.** `TestAnAttackersHereVotesDoNotKeepACutOffNodeServing` (whole nodes, slow).

**Cost.** As there.

**Tried against it.** Such a node still takes transfers, and calls `pending` one that is final elsewhere. That is no verdict.
