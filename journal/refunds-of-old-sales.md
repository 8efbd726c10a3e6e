# Old sales are refunded by the ledger's step

**Problem.** A sale from before version 3 had its own refund: a plain transfer that all callers signed alike within ten-minute windows, with self-payments to agree on a higher fee. That was 307 lines in two languages.

**Choice.** The step takes any sale. The ledger cannot see an earlier plain refund, so the libraries first search for one by its reference, from the sale's block to a fresh one. Unless that search is whole, the outcome is unknown and nothing is sent.

**A wrong guess** was that a mined chain needed the plain refund kept. It never worked there: it proved the sale, and each window, from finalized blocks. So none of it is left, and on a mined chain money goes back by `pay`, as before.

**What remains.** A till of the last release does not see the step, and a plain refund that is under way is not in the search. So the upgrade step is to upgrade every till, and wait ten minutes.

**Released tills cannot be helped.** A till of 70e3f0b2 stops only if a block holds the very plain transfer that it would sign for that window. Then it sends a plain transfer, which no rule of version 4 ties to the sale.
A till of b180da5f refunds by a step. So either released till pays twice after the other, with no new code taking part. New code could go back to the plain transfer, but only for a whole refund by the sale's own key,
and it would then race with a till of b180da5f, which the step does not. That trades the older release's bug for the newer one's. This is from reading both releases. `TestKnownIssueATillOfAnEarlierReleaseCannotSeeAnOldSalesRefund` shows that the chain lacks what the old till looks for.

**Deleted.** `client/refund_plain.go` and `plain-refund.ts`.

## Tests

| Was | Twin |
|---|---|
| `TestARefundIsPaidOnceWhoeverAsksAndWhenever` | `TestAnOldSaleIsRefundedOnceWhoeverAsksAndWhenever`; on a devnet, "a mined sale is refunded by steps, once" |
| `TestASaleFromBeforeVersion3IsNeverRefundedInPart` | `TestAnOldSaleThatWasRefundedPlainlyIsNotRefundedAgain` |
| `TestOnlyItsPayerCanRaiseARefundsFee`, `TestALiarCannotHaveOneRaiseAfterAnotherSigned`, and the SDK's "liars cannot have one raise after another signed" | None: there are no raises |
| `TestARefundOutbidsAFloodAndIsStillPaidOnce` (slow), whose floods were timed against the windows | `TestARefundStepOutbidsAFloodThatALiarHides`, which was there |
| `TestInAFloodALiarCannotEndARefundBeforeItsRaise` | `TestInAFloodALiarCannotEndARefundBeforeItsFeeIsRaised` |
| `TestARefundGoesThroughAfterATopUp` | `TestARefundStepIsSentOnlyIfItsFeeAndDepositsAreCovered`, which was there |
| `TestARefundIsRaisedOnlyAsFarAsBlocksBearOut`, `TestARefundIsGivenUpOnlyIfEveryNodeRefusesIt`, `TestOnAFastClockARefundIsPaid` (since [changed](only-a-fresh-block-says-no.md)), and the SDK's tests of the same | Their names and fees stay, on a chain that takes steps |
| The SDK's four floods, and "in a flood a liar cannot end a refund before its raise" | "a refund outbids a flood that a liar hides…", twice |
