# A backup passed a store that had lost a file of blocks

**Found by** a model that tested the operator's tools.

**Seen.** A stopped archive had lost one `engine/*.blob`, which holds blocks' bodies. `node backup` exited with 0, and half of the restored archive's blocks could not be read.
While the node ran, the same command failed, and said to delete the store.

**Cause.** Pebble checks its tables when it opens, but not its blobs. And a failed checkpoint was given the remedy for a store that cannot start.

**Fix.** A backup compares the blobs that the manifest lists, and their sizes, with the folder, and reads every value if one differs. At first it failed at once, and a tester saw that a store which had mended itself could then not be backed up. A checkpoint that finds a file missing says to keep the store.

**Tests.** `TestABackupOfAStoreWithALostOrShortFileFails`, `TestAStoreThatHasFetchedTheBlocksOfAShortFileAgainIsBackedUp` and `TestAFailedBackupDoesNotSayToDeleteTheStoreOfARunningEngine`.

**What is left.** The node still fetches such a block only when somebody reads it. And a lost end of a stopped store's log passes, since it looks like a crash.
`TestKnownIssueAStoreThatHasFetchedItsLostBlocksAgainCannotYetBeBackedUp` and `TestKnownIssueABackupPassesAStoppedStoreWhoseLogIsCutShort` show them.
