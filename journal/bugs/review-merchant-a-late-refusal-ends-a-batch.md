# A liar's late refusal ended a payment before the other nodes were heard

**How it showed.** Found by a fresh reviewer of the merchant's tools. A liar was asked first. It showed signs of life for 3 s, and then called a whole batch `unfunded`. Both libraries gave the batch up at once, with the honest node unheard, so a payroll
could be held back on every run. A prompt liar did the same beside an honest node that was holding the batch for room. With a single transfer, a refusal after 1.4 s left the honest node 0.6 s, and in a backlog
it needs a second to say `busy`. A late `included` hid a decline in the same way. And a liar ended a refund whenever the honest node was silent or syncing. The outcome was `unknown`, so nothing was paid twice.

**Cause.** The two seconds for a silent node ran from the start of the payment, though all but one node are asked later. A refund gave up as readily as any payment.

**Fix.** In both libraries each node's two seconds run from when it is asked, and in a batch from its last sign of life. A refund and its raise are given up only if every upgraded node refuses them.

**Test.** `TestALiarsRefusalEndsNoBatchBeforeTheOthersHaveBeenHeard`, `TestALiarThatRefusesLateDoesNotUseUpTheOthersTime`, `TestALiarThatSaysIncludedLateDoesNotUseUpTheOthersTime`,
`TestARefundIsGivenUpOnlyIfEveryNodeRefusesIt`, and their twins in the SDK. All failed before the fix.

**Cost.** With two frozen nodes, one of them asked first, an empty wallet is reported after 3.5 s and not 2. A refund from an empty wallet waits until its timeout if a node is down.

**Tried against it.** One frozen node, first or last, still holds a refusal up for two seconds. A plain payment still ends as `unknown` on a liar's word if every honest node is silent or syncing.
