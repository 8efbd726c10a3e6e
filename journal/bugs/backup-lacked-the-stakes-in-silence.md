# A backup lacked its list of stakes, and exited with 0

- **Found by** a model that tested the operator's tools, as a suspicion.
- **How it showed.** This release backed up a running node of the first release, as the runbook says to. The file had no [list of stakes](export-a-backup-now-lists-the-stakes.md), so it could not be exported without a peer. No deposit or transfer was missing: those are in the engine's folder.
- **Cause.** That release's consensus process has no call for the list, and a backup passed over every failure to get it. So it was also lacking beside a paused process or a damaged store, and in a backup of a home that had just been restored.
- **Fix.** If the process does not answer, the backup reads its store, without the lock. The store checks the registry against the finalized block, so a read that meets a change can fail, but cannot be wrong. It is tried ten times.
  If the store cannot be read, the command exits with 1 and says why. It still keeps the file, since the ledger is worth saving all the more then.
- **Tests.** `TestABackupOfARunningFirstReleaseListsTheStakes`, `TestABackupThatLacksTheStakesFailsAndIsKept`. On a running devnet of the first release, 400 backups of 400 had the list, and one was restored and exported.
- **Cost.** A script sees a failure beside a damaged consensus store, where it saw none. A disk that hangs holds the backup up for 35 s, and not 5.

## A restored home's list was passed on long after

- **Found by** a model that tested this fix, which at first had a restored home pass its own list on.
- **How it showed.** A home that was restored once, and later lost its consensus store, was backed up. The export said that the backup went only to block 88, though its ledger was final to 121.
- **Cause.** The restored list outlives the node's catching up.
- **Fix.** That part is undone. An export from the home itself still finds the old list, so its refusal now also names the ledger's last final block.
- **Tests.** The end of `TestABackupOfARunningFirstReleaseListsTheStakes`, and `TestTheRefusalOfAnOldRestoreNamesTheLedgersHeightToo`.
- **Cost.** As before the fix, a backup of a home with no consensus store has no list, and exits with 0. Its node must catch up before an export.
