# A restart with a full mempool lost the highest bids

**How it showed.** Of 100 waiting transfers 20 were gone after a restart: the 20 that paid most.

**Cause.** The journal still had the transfers that had given way. They filled the pool first, and each later bid was counted as paying the minimum.

**Fix.** At a start a fee counts as it did when the transfer came, if the balance backs it. Transfers that have lapsed by the clock get only what room is left.

**Test.** `TestAFullPoolKeepsItsBidsThroughARestart` in `mempool`, with a larger pool as its control.

**Cost.** A start reads the balance of each payer who bids above the minimum.

**Tried against it.** Letting every fee count would let expired bids in the journal displace live transfers: `TestExpiredTransfersInTheJournalTakeNoPlaceFromLiveOnes`. Dropping them would let a fast clock lose transfers: `TestARestartWithAFastClockLosesNoTransfer`.
A second reader read the fix and found no fault, and saw its test fail without it.
