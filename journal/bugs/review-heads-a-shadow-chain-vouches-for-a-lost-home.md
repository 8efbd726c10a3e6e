# A lost home that had served a shadow chain gave older finalized answers (partly open)

**How it showed.** In a test. A home was made anew from an old network file, served a shadow chain, and was given the current file. In a stall it then served an older finalized block than before the loss.

**Cause.** Any head that a new home had served counted as proof that it knew how far its answers had gone.

**Fix.** The file `finalized` says what stood behind the best such head: work, or a quorum. Work counts only while nothing is final. A quorum counts from before the handoff too, so a node that was there needs nothing more.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, with the old rules and the new. `TestANodeThatHadAQuorumsWordBeforeTheHandoffAnswersInAStallAfterIt` is the control.

**Cost.** The file's format changed, and an old one counts as lost. A node that has never served beside a working beacon chain takes no transfers in a stall after the handoff, like a new home.

**Tried against it.** The first draft let a query from before anything was final be answered once the node had caught up. `TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt` now has that case.
A second reader restarted the node in a stall, before and after its first finality, and it served again: `TestAHomeThatAQuorumVouchedForBeforeTheHandoffAnswersAfterARestartInAStall`. The changed tests fail when the rule is taken out.

**Still open.** "Nothing is final" is only what the node has heard. If those that it hears have slept since before the first finality, the shadow chain still vouches for the home, and it says that nothing is final.
For a shadow chain on the old rules, this fix opened that. `TestKnownIssueALostHomeThatServedAShadowChainSaysInAStallThatNothingIsFinal` shows both cases on the engine's chain, with a played lease, beside a control.
A draft let work count only until the terminal block, by putting `!m.PastWork()` for both tests of `m.Final == nil` that guard catching up. It ended both cases. But an honest node that has never heard a quorum
then takes no transfers in a stall from the terminal block on. The draft was not run on real processes, and is not in.
