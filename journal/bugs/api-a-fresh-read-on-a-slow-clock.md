# A node that knew its clock was slow gave stale answers to fresh reads

**Who found it.** A model that tested the core.

**How it showed.** One node's clock stepped back 60 s. After `pay` had exited 0 through another, a read with `fresh=true` at the slow node lacked the payment, in 12 answers of 12.

**Cause.** A block counted as fresh if it was dated over 2 s after the call by the node's clock. On a slow clock old blocks are.

**Fix.** Such reads wait, and then say `syncing`, while the consensus layer says that the clock is slow, or the finalized block is over 2 s ahead of it. If that ends during the wait, or the clock steps forward, the call is dated anew.

**Test.** `TestANodeThatCanTellThatItsClockIsSlowGivesNoFreshAnswer`.

**Cost.** Such a node gives no fresh answer, and nor does any while the network waits for a future that a quorum has finalized. A node that is both slow and cut off can still exceed a `max_age`, so callers still check the block's date. `TestKnownIssueACutOffNodeWithASlowClockExceedsAMaxAge` shows that.

**The fix's own bug.** A model that tested it found that the new date also shortened the wait by which a feed's `now` reaches back. After a step forward of 5.5 s, `cursor=now` passed over a payment.
The wait counts from the first date again. `TestNowHasWhatWasPaidWhileTheMachineWasSuspended`.
