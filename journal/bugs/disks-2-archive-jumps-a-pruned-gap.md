# An archive deleted its history when its peers had pruned the gap

**How it showed.** An archive came back after more than a week, while the only other archive was away for five seconds. It took a snapshot. The outside check met the same, as promises/B7.

**Cause.** After ten failed replays any node fell back on a snapshot, and no setting turned that off.

**Fix.** [The guard in the store](disks-1-archive-jumps-in-its-first-run.md). The archive goes on trying, and its log names both ways out. `snapshot_beyond = 4000000000` now rules out the fallback too, as the runbook says.

**Test.** `TestAnArchiveWhosePeersHavePrunedTheGapWaitsForAnotherArchive` and `TestAnArchiveTakesASnapshotOnItsOperatorsWordOrIfItIsEmpty`.

**Cost.** Such an archive says `syncing` until another archive appears, or its operator acts.

**Tried against it.** A word that was left in `node.toml` from an earlier occasion, which is in the first test. A second reader found that [such a word applied again after a restore](review-disks-an-old-word-meets-a-restored-store.md).
