# A batch's stream ended on `pending` for a transfer that the node had dropped

**How it showed.** A transfer of a streamed batch gave way to a higher fee, and was refused when it was offered again. The stream ended with no more said of it. The same call without a stream gave the refusal.

**Cause.** At its end the stream told only of transfers that had never been taken.

**Fix.** It also tells of those that have lost their place and been refused another. That is still at most two events for each transfer, which is what the libraries allow.

**Test.** `TestABatchsStreamEndsOnPendingOnlyOfATransferThatTheNodeStillHas` in `httpapi` (slow). A mempool with room is the control.

**Cost.** None. The refusal comes only when the wait ends, since until then the transfer is offered again. The audit now allows that second event, and only then.

**Tried against it.** Only the test.
