# A node that was killed during a reorganisation could lose the orphaned transfers

**How it showed.** Found by a developer, by reading, while listing the ways in which a node can be the only holder of a transfer. It was not seen on real processes.

**Cause.** The chain dropped the blocks, and only then told the mempool, which journalled their transfers. If the journal had been rewritten since they were mined, as it is after every start, a kill in between left them nowhere.

**Fix.** The chain has them journalled before the commit that drops them, and before it installs a snapshot. A rewrite keeps them until the mempool has taken them back.

**Test.** `TestOrphansOutliveAKillBeforeThePoolHasHeardThatTheirBlockIsGone` and `TestThePoolHearsOfEachOrphanWhileTheChainStillHasIt`.

**Cost.** Every orphan is written to the journal once more, even one that the new chain holds. As for any pending transfer, a loss of power can take the journal's last second.

**Tried against it.** Only those tests.
