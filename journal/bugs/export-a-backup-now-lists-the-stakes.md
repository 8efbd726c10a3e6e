# A restored backup could not be exported without a peer

- **Found by** a model that tested the operator's tools. At first [only the guide was mended](export-of-a-restored-backup.md).
- **How it showed.** After a restore in a new home, `node export` said that no consensus store can be read.
- **Cause.** Only that store says whose the stakes are, and a backup leaves it out.
- **Fix.** A backup first lists the stakes of the last finalized block: from the consensus process, or from its store, which it opens only to read. It gives a running engine 5 s to reach that block. A restore leaves them in `restored-stakes.json`. An export falls back on that, but only with `--height`, since any backup may lack final payments.
  The list names its block by hash and has a checksum, so an old or damaged one gives no wrong balance.
- **Tests.** `TestAfterAThirdOfTheStakeIsGoneTheRestLaunchAgainFromAnExport` exports the backups of a running and a stopped node. `TestReadingADamagedCheckpointIsOnlyAnError`.
- **Cost.** About 100 bytes a validator, and up to 5 s if the consensus process hangs. The backup then goes ahead without the list, as it does if that store is lost or damaged. Such a backup, or one of the first release, still needs a peer.

## Two gaps in the fix

- **Found by** a model that tested this fix.
- **An older consensus store.** Beside one, an export refused the very `--height` that it had advised, since that refusal did not fall back on the backup's list. Now it does. The first test above covers it.
- **A consensus disk that hangs.** The 5 s bounded only the call to a running process, so a backup could wait for ever on a stopped one's store. It now leaves that read behind: `TestABackupGivesUpOnAConsensusDiskThatHangs`. The consensus store stays locked until the read returns or the command ends.
