# When a cut healed in a stall, a node served its own shorter fork

**How it showed.** Over slow links, two nodes went from `syncing` to a fork that their peers had left 19 s before.

**Cause.** A filler from the node's own side ended its wait for the others' chain.

**Fix.** [The rule for stalls](heads-K10-both-sides-of-a-cut.md). There is no such wait now.

**Test.** `TestHereVotesDoNotLeaseTheHeadOfANodeThatHasMissedTheFillersOfAStall` in `core`, which now allows no head at any step.

**Cost.** As there.

**Tried against it.** The outside check's own reproduction.
