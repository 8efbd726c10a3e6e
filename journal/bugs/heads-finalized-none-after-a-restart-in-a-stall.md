# After a restart in a stall, `status` said that nothing was final

**Who found it.** A model that tested the fixes.

**How it showed.** `larchmont status` printed `finalized  none` on a settled chain, and `/v1/ledger` refused an old block that `/v1/blocks` gave.

**Cause.** Such a node [no longer names its newest finalized block](heads-old-finalized-answers-after-a-blackout.md). `status` took that for none, and `/v1/ledger` asked for it first.

**Fix.** `status` says `unknown`. A run is served if its last block is final. One that would end early is still refused, since a reader would take its end for the newest block.

**Test.** `TestStatusDoesNotSayThatNothingIsFinalWhileTheNodeCannotTell`, `TestAReturningNodeGivesOnlyTheRunsThatCannotChange`.

**Cost.** None.
