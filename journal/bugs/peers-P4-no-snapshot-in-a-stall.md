# After restarts in a stall no snapshot existed, so the stall never ended

**How it showed.** Four whole nodes, with 75% of the stake online. One had lost its engine's disk, and the other two had restarted their engines during the stall.
Nothing became final again, and the node logged `no peer could supply it`.

**Cause.** Snapshots lived only in memory, and a new one was offered only once its block was final. A node that caught up in runs could lack the newest as well.
After a restart, pruning could also take the hour before it.

**Fix.** When nothing has become final for 30 to 60 s, an engine that lacks the newest finalized snapshot rebuilds it (`chain/restock.go`). It forks its store by hard links,
and undoes the later blocks in the fork, outside the chain's turn. A first draft undid them in memory, which would have had to give up after some 80 minutes of stall.
Pruning now spares that snapshot's hour whether or not the snapshot is held.

**Test.** `TestAWipedValidatorReturnsInAStallThoughItsPeersHaveRestarted`, on whole nodes. `TestANodeThatRestartsInAStallOffersTheLastFinalSnapshotAgain`,
`TestANodeThatCaughtUpInRunsOffersTheNewestSnapshotInAStall` and `TestARestartDoesNotPruneTheHourBeforeTheLastFinalSnapshot`, on one chain.

**Cost.** Only in a stall, and only on a node that lacks the snapshot. Undoing a block is about as much work as executing it, less the signatures. Until two newer snapshots are final the node has
a second store open: by its bounds, up to some 60 MB of memory, and on disk up to a second copy of the state. A node whose disk is nearly full rebuilds nothing.

**Tried against it.** A real disk, on which the node went on flushing its accounts while the fork was served. `TestNoSnapshotIsRebuiltWhileBlocksBecomeFinal`.
A second reader cut the power at each write of a rebuild (`TestAPowerCutAtAnyWriteOfARebuildLosesNothingAndLeavesNothing`), and ran 57 rebuilds on a real disk under the race detector,
beside reorgs, checkpoints for backups, cancellations and a snapshot's install. All held. With 10 million accounts and 2,000 blocks of 200 transfers, a rebuild took 16 s, 19 MB more heap,
and 450 MB of disk, which came back. [A nearly full disk still got a fork](review-engine-fork-on-a-full-disk.md), which is mended.
