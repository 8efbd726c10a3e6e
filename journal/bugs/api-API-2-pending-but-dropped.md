# A held call said `pending` of a transfer that the node had dropped

**How it showed.** A transfer sent with `?wait=60s` gave way to a higher fee. After a minute of blocks with room the call said `pending`, and a read by id said `unknown_transfer`.

**Cause.** A caller who gave the transfer counted as knowing it, so the mempool was never asked, and only what had never been taken was offered again.

**Fix.** At each look, which is every 15 s and when the wait ends, a transfer that the mempool has let go is offered again. If it is refused, the refusal is the answer.

**Test.** `TestAHeldCallOffersAgainATransferThatLostItsPlace` and `TestAHeldCallSaysPendingOnlyOfATransferThatTheNodeStillHas` in `httpapi` (slow). A mempool with room is the control.

**Cost.** One look in the mempool for each held transfer at each look, and at most one check of its signature.

**Tried against it.** By reading: the offer takes an ordinary turn and not an urgent one, so held batches cannot have signatures checked ahead of blocks.
A second reader saw the tests fail without the fix. By reading, a batch's stream does not tell of a second offer that is refused, so its last word on that transfer stays `pending`.
That was then [proved and mended](review-merchant-a-stream-ends-on-pending.md).
