# An included transfer that was declined looked like a payment

**How it showed.** A payer with 1,000,000 signed for 5,000,000,000. `pay --until included` exited with 0, and `find` said `included`. The shop had nothing.

**Cause.** The API knew the outcome in the block, and dropped it until the block was final.

**Fix.** An `included` status has `would_decline` if its block declined the transfer. It is a new field because clients take `reason` for a verdict. Both libraries pass it on, `Client.Include` returns `ErrUnknown`, `pay` exits with 3, and `find` and the explorer say "declined, not final". The example shop ships only on a receipt, and needed no change.

**Test.** `TestAMinedTransferIsFinalOnlyWithTheFirstPayloadAndHasAReceipt`, `TestAnIncludedTransferThatWasDeclinedDoesNotLookPaid`, `TestPayAndFindTellAnIncludedTransferThatWasDeclinedFromAPayment`, and one in the SDK. The audit compares the field with the block.

**Cost.** A field in the API. Users of the SDK or of HTTP who ship on `included` must read it. Like `included` itself it is one node's word.

**Tried against it.** The audit, whose payers send overdrafts through faults. The first case was run again on real nodes, and passes.
A second reader sent an overdraft with `pay --until included` into a stall of real nodes. It was never called included, and ended as rejected. The feed and the webhook called it declined.
