# After a snapshot, paid transfers clogged the mempool

**How it showed.** On real processes 36,000 paid transfers went on waiting at a validator that had caught up by a snapshot. Its 28 blocks were empty, and it suggested twice the fee.

**Cause.** A snapshot's blocks are never shown to the mempool. Their transfers passed for a backlog, and in a backlog relayed transfers are not looked for in the chain.

**Fix.** When the head passes over a height, the next upkeep looks in the chain for every waiting transfer.

**Test.** `TestTransfersThatASnapshotBroughtIntoTheChainLeaveThePool` in `mempool`, with the same transfers in a block as its control.

**Cost.** One look-up for each waiting transfer after a snapshot, and after the first block of a run.

**Tried against it.** The first case, on real processes: none waits, and the validator's 23 blocks have 77 transfers.
A second reader read the fix and found no fault, and saw its test fail without it.
