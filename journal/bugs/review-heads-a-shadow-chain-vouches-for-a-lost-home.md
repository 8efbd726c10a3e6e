# A lost home that had served a shadow chain gave older finalized answers

**How it showed.** In a test. A home was made anew from an old network file, served a shadow chain, and was given the current file. In a stall it then served an older finalized block than before the loss.
After a first fix it could still say that nothing was final, if all that it heard had slept since before the first finality.

**Cause.** Any head that a new home had served counted as proof that it knew how far its answers had gone.

**Fix.** The file `finalized` says what stood behind the best such head: work, or a quorum. Work counts only until an hour's work before the threshold, or a pin, which is when a head too begins to need a quorum. A quorum counts from before the handoff too, so a node that was there needs nothing more.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, with the old rules and the new. `TestANodeThatHadAQuorumsWordBeforeTheHandoffAnswersInAStallAfterIt` is the control.
`TestALostHomeThatServedAShadowChainDoesNotSayInAStallThatNothingIsFinal` and `TestWorkDoesNotVouchForALostHomeInAStallJustShortOfTheThreshold` have the second case.

**Cost.** The file's format changed, and an old one counts as lost. A node that has never served beside a working beacon chain takes no transfers in a stall from that hour on, like a new home, even if it has run all along.
It answers `syncing` there, where it said that nothing is final. One quorum, heard while it serves, ends that for good.

**Tried against it.** The first draft let a query from before anything was final be answered once the node had caught up. `TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt` now has that case.
A second reader restarted the node in a stall, before and after its first finality, and it served again: `TestAHomeThatAQuorumVouchedForBeforeTheHandoffAnswersAfterARestartInAStall`. The changed tests fail when the rule is taken out.
To let work count until the terminal block ended the second case only where the shadow chain reached the threshold of the current file.
