# Sixteen open transfers held up every later batch

**How it showed.** Found by a fresh reviewer of the merchant's tools. Of 8,001 transfers, one in each batch stayed `pending`, as a liar can say of any from an empty wallet. The last transfer was never sent, in either library. The guide says that one that is refused holds up no other.

**Cause.** Sixteen batches could be under way, and each kept its place until its last transfer had an outcome.

**Fix.** The bound is on open transfers, of which there may be 8,000. One that some node has refused, as `unfunded` or `fee_too_low`, does not count.

**Test.** `TestATransferThatStaysOpenHoldsUpNoLaterBatch` and `TestTransfersThatANodeRefusesHoldUpNoOtherHoweverManyTheyAre`, and their twins in the SDK, which failed before the fix.

**Cost.** More than sixteen calls can be open to one node, up to one for each batch that has a transfer left. A liar that refuses them all lifts the bound.

**Tried against it.** At first refused transfers counted too, and a second reader held up the rest with 8,000 that a liar had taken. Those that no node refuses still count: that is a backlog, which the bound is for.
