# A lost home that had served a shadow chain gave older finalized answers

**How it showed.** In a test. A home was made anew from an old network file, served a shadow chain, and was given the current file. In a stall it then served an older finalized block than before the loss.

**Cause.** Any head that a new home had served counted as proof that it knew how far its answers had gone.

**Fix.** The file `finalized` says what stood behind the best such head: work, or a quorum. Work counts only while nothing is final. A quorum counts from before the handoff too, so a node that was there needs nothing more.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, with the old rules and the new. `TestANodeThatHadAQuorumsWordBeforeTheHandoffAnswersInAStallAfterIt` is the control.

**Cost.** The file's format changed, and an old one counts as lost. A node that has never served beside a working beacon chain takes no transfers in a stall after the handoff, like a new home.

**Tried against it.** The first draft let a query from before anything was final be answered once the node had caught up. `TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt` now has that case. No second reader has attacked the fix.
