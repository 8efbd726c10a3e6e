# Equal orders are kept apart by a salt

**Problem.** Only the expiry told apart two orders with one reference. Processes that signed before either had sent could make one transfer, and both heard `finalized`.
To narrow that, both libraries scattered expiries over a second and asked every node for every id. That left three known issues: equal orders, equal payroll rows, and a request that was paid in its last second.

**Options.** A new field would be refused by legacy nodes. One reference for one payment would forbid instalments. A salt in the memo needs no rule, and costs 14 bytes.

**Choice.** An order that brings its reference ends its memo with ` ~` and 12 letters of base 32. One function in each language removes it. It checks the alphabet too, which the prototype did not, and so leaves `tea ~for Saturday` alone.

- Deposits and exits have memos that the chain reads. A refund is paid once for its reference anyway. A bundle of several signers is left as they agreed it.
- With the old scatter gone, two equal bundles of that kind would have merged whenever one process signed them in a millisecond, or for a fixed time. So unsalted orders keep a stamp that never repeats, and a scatter of a second.
  **Between processes they can still collide,** about once in 1,000 for a fixed time, and nodes are no longer asked. The guide says to give each its own reference.
- A memo of 147 to 160 bytes is refused beside a reference. Signing it without a salt would have brought the merges back.
  An earlier release may have saved one, and a save cannot be read without a write. So it is offered a blank, unsigned transfer: if another comes back, that is settled. An empty list would not do, since a faulty save may return one for a part that is paid.
  Corrected rows go under the part's name plus `-corrected`. The SDK's `pay` has no parts, so it asks for a new place. If such a saved row expired, it and its batch's other expired rows are rejected.
- A webhook has no salt, so `ProveEntry` takes a memo with or without one. A payroll strips both sides, since a row's own memo may end like a salt.

**Deleted.** `client/sent.go`, `sent.ts`, and the maps of stamps and offsets.

## Tests

| Was | Why it went | Twin |
|---|---|---|
| Go: `TestKnownIssueProcessesThatSignBeforeEitherSendsMayShareAnID`, `TestKnownIssueAPayrollMayShareATransferThatOnlyASlowNodeHolds`, `TestALaterProcessDoesNotSignATransferThatWasSentBefore`, `TestALaterPayrollSignsNoTransferThatWasSentBeforeAndIsNotHeldUp` | Fixed, or replaced | `TestEqualOrdersAndEqualPayrollRowsNeverShareAnID`; on a devnet, "equal orders are each paid", with 120 processes |
| `TestKnownIssueARequestThatIsPaidInItsLastMomentsExpiresUnpaid` | Fixed | `TestARequestThatIsPaidInItsLastMomentsLivesToItsEnd` |
| `TestNoRefusalOrSilenceIsTakenForATransferNotHavingBeenSent`, `TestOnlyRowsThatMayHaveBeenSentNeedANodesAnswer`, `TestTheNodesAreAskedWhetherATransferWasSentUntilTheCallersDeadline`, `TestANodeThatFreezesAsAnOrderIsSignedIsNotAskedFirstToPayIt` | They tested the asking | The first twin, whose node answers for no id |
| `TestTheTimeoutBoundsTheWaitToLearnWhetherARequestWasPaid` | Its node refused only the asking | It now refuses the sending too |
| The SDK's six, from "a transfer that an earlier process has sent…" to "a node that freezes as an order is signed…" | The same | "equal orders and equal rows never share an id…" |
| "feeds, webhooks and statements hold exactly what the chain does" | Webhooks and statements drop the salt | It requires exactly that, and a feed as it was signed |
| "a transfer keeps to its start…" counted expiries, and "a request names one order…" compared the signed memo | The salt | They count ids at exact expiries, and compare the unsalted memo |
