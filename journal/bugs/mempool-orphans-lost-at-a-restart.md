# Transfers that a reorg undid were lost at a restart, or if the mempool was full

**Who found it.** A model that tested the core.

**How it showed.** A miner that was cut off included 20 transfers, whose first node then stayed down. The miner changed forks and was restarted. All 20 expired. The first release kept them.

**Cause.** Since the mempool's redesign only a node's own clients' transfers were on disk. Other orphans went back into memory, if there was room.

**Fix.** The chain again has every orphan synced before the commit or the snapshot that drops its block. They lie on the shelf, whose sweep gives them places as those come free.
They get no charges: a fork full of payers with no money would then have had every node say `busy` for an hour.

**Test.** `TestAnOrphanThatNoClientSentHereOutlivesAPowerCut`, `TestOtherNodesOrphansAllReturnAndTakeNoneOfTheClientsRoom`, and a count in `TestASnapshotGivesBackAsManyLiveOrphansAsThePoolHolds`.

**Cost.** A commit that drops transfers waits for one sync. An orphan that waits only on disk is `unknown_transfer` by its id, as in the first release.
