# Reads were refused for the first 11 s of a stall

**Who found it.** Models that judged records of clusters under faults, and one that reviewed the checks, which saw that the test's bound had been raised from 9 s to 11.25.

**How it showed.** As a stall began, nodes that were in touch answered `syncing` to reads of what was final, where an answer marked `stale` was due.

**Cause.** Until validators say `here`, a stall looks like a cut. They begin four slots after the last block, but skipped that slot if a `here` in it would be a waiver. The engine then learned of
their votes only by a report that came each second.

**Fix, in part.** If the first `here` would be a waiver, it is cast a slot sooner. The report goes as soon as validators are heard after the head's slot. The bound is 9 s again.

**Cost.** One more vote in a quarter of the rounds that last three slots. No rule of validity changes.

**Still open.** Reads are refused for up to 9 s. To end that, validators must be heard within a slot of the last block, and that would add a vote to every slow round. We have not measured it at scale.

The test also demanded a refusal 2.5 s into every stall, to show the limit, and some of those reads are now answered. It now demands a refusal in some stall, and that no read from 2.5 s on is answered unmarked.

**Test.** `TestAStallIsAnnouncedWithinFourSlotsWhereverTheWaiversFall`, `TestTheEngineIsToldAtOnceThatValidatorsAreHeardInAStall`, and `TestAsAStallBeginsANodeThatIsInTouchRefusesFinalizedReadsForSomeSeconds`.
