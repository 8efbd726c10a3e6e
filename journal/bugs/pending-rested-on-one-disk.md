# A pending transfer went with its node's disk

**Who found it.** A model that judged records of clusters under faults.

**How it showed.** A node was cut off, called 20 transfers `pending`, and lost its disk. All 20 were then `unknown_transfer`, and none was paid.

**Cause.** The answer waited only for the node's own sync.

**Fix.** It also waits for a peer to hold the transfer, in every call that can say `pending`: a single one, a batch, a stream, and a look-up by id. [The design](../a-second-holder.md) has the options and the costs.

**Test.** `TestATransferThatNoPeerHoldsIsKeptButNotCalledPending`, `TestTheWaitForAHolderDelaysNoReceipt`, `TestOnlyAPeerThatHasATransferCountsAsItsHolder`, and the scenario `kept` of the check of the promises.
