# Separate processes gave equal orders one id (partly fixed)

**Found by** a model that tested the clients.

**How it showed.** 120 processes, 12 at a time, each paid one request that had under five minutes left. All were told `finalized`. In two runs 112 and 115 were made.

**Cause.** Only the expiry tells apart equal orders that have one reference. Near a fixed time it has 1,000 values, and a process knows only those that it has used itself.

**Fix.** For an order with a reference and a start or an expiry, `Sign` and `sign` ask the nodes for the new id, and sign again if one shows the signed transfer. No liar can make that up.

**What failed.** The same case then made 119 of 120. No node knows a transfer that is signed and not yet sent, so overlapping processes, offline signers and transfers that start later can still collide. Payrolls [ask for a batch at a time](payroll-equal-rows-of-an-earlier-run.md).
A wider scatter would only be rarer, and would take time from the request. A random fee costs the payer money, and a random memo changes what was asked for. A whole fix needs a nonce in the transfer, and so a new version of the rules.

**Cost.** One more call to each node for such an order. One that hangs or is busy costs up to 1.5 s, and signing fails if [no node answers in time](payroll-equal-rows-of-an-earlier-run.md).
A model that tested this found that it cost that twice, since the payment then went to it first. It no longer does: `TestANodeThatFreezesAsAnOrderIsSignedIsNotAskedFirstToPayIt`, and the SDK's test of that name.

**Tests.** `TestALaterProcessDoesNotSignATransferThatWasSentBefore`, and the SDK's "a transfer that an earlier process has sent is not signed as a new payment".
`TestKnownIssueProcessesThatSignBeforeEitherSendsMayShareAnID` shows what is left.
