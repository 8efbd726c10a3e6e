# `validator adopt` went ahead where it could not see

Found by a model that tested the waivers, on real processes under version 4, with four sevenths of the stake online.

| Case | Cause | Now |
|---|---|---|
| A new machine's clock was a minute fast | All votes seemed old, so the node took the others for absent | It refuses until its clock is confirmed. The keys could sign nothing before that anyway |
| A signer had a new disk and no node, on a chain that began under version 3 | It went by its own set, which was the first era's | It refuses until a node has answered, under any version |

**Tests.** `TestAKeyMayNotBeAdoptedWhileAFastClockMayHideTheOthers` and `TestASignerOfAChainThatBeganUnderVersion3RefusesAdoptionToo`.
`TestAKeyWithNoRecordStaysOutWithoutWaivers…` now hears its time servers first, and is otherwise as it was.
