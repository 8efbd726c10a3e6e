# A till took a stranger's subscription, and an approver paid any fee

**How it showed.** `AwaitPayment` called a request for a subscription paid if one account paid the first bill and another, empty one opened the grant. And whoever proposed a bundle
could name an approver as its payer, with the approver's whole balance as the fee. `approve` printed that fee, and signed.

**Cause.** The till looked for the grant's terms among the steps, and not at whose they were. The fee's limit belonged to an order, and a proposal is no order.

**Fix.** Only the payments of the account that opens the grant count. The same reading found two more of the kind: a bundle could revoke the grant in its next step, or put another grant first
for a shop to mistake. So exactly one step may name a grant. `approve`, `Client.CheckFee` and the SDK's `client.cosign` hold the fee to an order's limit when the signer is to pay it.

**Test.** `TestOnlyStepsThatDoAllThatIsAskedPayARequest`, the SDK's `request-terms.test.ts`, and the chapter "a proposer cannot spend an approver on fees" of `TestGrantsFromTheCommandLine`.

**Left.** A subscriber can still cancel in the next block, which is its right. The bare `Cosign` functions know no network, and so no limit.
