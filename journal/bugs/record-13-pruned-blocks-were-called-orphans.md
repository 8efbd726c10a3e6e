# `/v1/tree` called pruned blocks `orphaned`

**Found** by a model that checked a record of clients' requests against the promises.

**Seen.** After a blackout that was longer than the node's history, 57 blocks that it had called `finalized` were `orphaned`.

**Cause.** The tree lists the last 128 blocks from memory, and takes one with no row in the canonical index for an orphan. Pruning had removed those rows.

**Fix.** The tree leaves out all that is below the oldest block held.

**Test.** `TestAPrunedBlockIsNotCalledAnOrphan`.
