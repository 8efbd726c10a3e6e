# An exit that was reported as rejected retired its validator

**Who found it.** A model that tested the core.

**How it showed.** An owner who held only the fee sent an exit. It was `rejected`, for `insufficient_funds`, and the validator left.

**Cause.** The registry read a payload's transfers without their outcomes.

**Fix.** From version 3 a declined exit does nothing. Versions 1 and 2 cannot change, so the mempool also refuses an exit whose amount is not covered.
That leaves, under those versions, an owner whose balance falls between the two, and a proposer who takes the exit anyway. Having builders skip such an exit was rejected: it could then hold a place in every mempool at a high bid, and never pay.

**Test.** `TestADeclinedExitDoesNothing`, `TestAnExitThatWouldBeDeclinedIsRefused`, and `TestKnownIssueADeclinedExitCountsUnderTheOldRules` for what is left.

**Cost.** None.
