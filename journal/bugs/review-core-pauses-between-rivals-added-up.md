# The pauses between rival terminal blocks added up (partly open)

**How it showed.** Four siblings on a fork 20 deep, asked for in every slot, kept a fifth from being judged for 96 s, though judging them cost next to nothing.

**Cause.** The [fix for deep rivals](known-K23-deep-rivals-are-executed.md) put a flat 30 s between any two detours, so the last in line paid for every one ahead of it.

**Fix.** The pauses hold a rival for 30 s in all, on top of the wait before a long detour. Then it is overdue, and the engine rests before it only for three times as long as detours really took, and 30 s at most.
The order is the same. A rival that keeps its turn for a transition block no longer holds up the line, which it could for 10 s by sending one that is refused early.

**Test.** `TestRivalsThatAreQuickToJudgeDoNotHoldANeededOneUpForThreeEpochs`, `TestManyOrDeepRivalsThatAreQuickToJudgeDoNotHoldANeededOneUpForThreeEpochs` and `TestOverdueRivalsTakeAQuarterOfTheTimeAtMost`.
What is left: `TestKnownIssueRivalsThatAreSlowToJudgeHoldANeededOneUpForThreeEpochs`.

**Cost.** Once rivals have been asked for through 30 s without a notarized payload, they can take a quarter of an engine's time, where short ones took a few hundredths.
A detour of over 10 s is followed by 30 s, as before.

**Tried against it.** On one engine, the needed rival was judged in time behind 24 others 60 deep, and behind four 260 deep. Four that take 8 s each still hold it past 96 s.
By arithmetic, without any pause that would take three times as many, but the engine would do nothing else meanwhile. A rest ends between two askings, so a rival can cost a slot however quick it is, and some 30 would do.
An order by the stake behind each rival was not built: the engine is not told of votes short of a quorum. No attacker was played on whole nodes, where virtual time makes a detour free.
A second reader found the converted test as strict as before, and saw it fail without the fix. That reader also found that [forged payloads can take a needed rival's turns](review-core-forged-payloads-take-a-rivals-turns.md), as they could before.
