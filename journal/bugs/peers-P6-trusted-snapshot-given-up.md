# A miner that restarted during its `trusted_block` snapshot replayed from genesis

**How it showed.** It executed 112 blocks, though the snapshot that it had begun at height 64 was still on its disk.

**Cause.** The trusted block counted only while the tip was genesis, and the node's miner had put a block on that.

**Fix.** It also counts while a snapshot is begun, the handoff is not settled, and the node lacks the trusted block.

**Test.** `TestAMinerGoesOnWithItsTrustedSnapshotAfterARestart`.

**Cost.** None.

**Tried against it.** Its control. A miner that restarts before its first chunk has begun nothing, and still replays.
A second reader found that [an archive then never caught up](review-disks-an-archive-never-ends-its-trusted-snapshot.md), which is mended.
