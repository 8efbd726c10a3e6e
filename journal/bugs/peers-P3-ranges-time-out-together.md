# The consensus layer asked for more than could come, and then for the same again

**How it showed.** A node with one server stayed at height 4 of 124 for good, behind half-full blocks. On a line of 2 Mbit/s it never got a full block, from one server or from eight.

**Cause.** Each pull began with eight ranges, and narrowed only after an answer. They shared the line and timed out together. Racing made it worse:
on a full line a new answer seems silent, so six peers were asked for each. Fetches by hash did the same beside them.

**Fix.** After a pursuit has failed in five slots or more, the next is *cramped*. It begins with one block, from the lead, races nothing, and widens as answers come quickly.
A block whose fetch by hash has timed out is next asked of one peer, and of none during a cramped pursuit.

**Test.** `TestANodeCatchesUpThroughMoreLargeBlocksThanCanComeAtOnce` and `TestANodeOnALineOfTwoMegabitsCatchesUpThroughFullBlocks` (slow),
and `TestAPursuitIsCrampedFromOneThatRunsOutOfTimeUntilOneSucceeds`.

**Cost.** The first attempt is still lost: eight full blocks take 140 s at 2 Mbit/s, where the line allows 93, and the 24 half-full ones take 200 s from one server.
A peer that stalls can make the next pursuit begin narrow. A staker that drips a withheld block can delay it further by holding the pursuit, [but only as a chosen peer](review-net-callers-keep-a-block-from-being-asked-for.md).

**Tried against it.** Narrowing the ranges alone ended the first case, but at 2 Mbit/s with eight servers it often took over ten minutes. Stopping the racing was not enough either, until fetches by hash gave way.
A second reader found that [a liar's success undid the narrowing](review-net-a-liar-widens-a-pursuit.md), which is mended.
