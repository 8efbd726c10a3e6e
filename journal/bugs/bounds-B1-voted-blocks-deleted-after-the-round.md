# Blocks that were voted for were deleted once the round had ended

**How it showed.** Two reviews found this (bounds/B1 and backstop/B1). A validator with 1% had three openers voted for, each by two of three groups. It gave each group the notarization
of the one that it lacked, and a few more forks. Each group deleted the two that it held. Nothing was ever final again.

**Cause.** A node forgot its votes when its position rose. But the position can rise by a block that only others hold.

**Fix.** A voted opener stays until the *head* is at a later position. The node then holds a chain that goes on, and can serve it.

**Test.** `TestANotarizedBlockOutlivesItsRound` in the simulator, and a case of `TestABlockThatWasVotedForStaysUntilTheHeadIsInALaterRound`.

**Cost.** As for [C1](core-C1-a-notarized-block-that-nobody-has.md).

**Tried against it.** Both reviews' attacks on whole processes were run again, and finality went on. `kept` held in the simulator's ordinary runs, and under 20 attackers with drawn habits.
