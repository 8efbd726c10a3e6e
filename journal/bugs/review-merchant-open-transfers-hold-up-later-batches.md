# Sixteen open transfers held up every later batch

**How it showed.** Of 8,001 transfers, one in each batch stayed `pending`, as a liar can say of any from an empty wallet. The last transfer was never sent, in either library. The guide says that one that is refused holds up no other.

**Cause.** Sixteen batches could be under way, and each kept its place until its last transfer had an outcome.

**Fix.** The bound is on open transfers, of which there may be 8,000.

**Test.** `TestATransferThatStaysOpenHoldsUpNoLaterBatch` and its twin in the SDK, which failed before the fix.

**Cost.** More than sixteen calls can be open to one node, up to one for each batch that has a transfer left.

**Tried against it.** Nothing more. Over 7,500 transfers that stay open still hold up the rest.
