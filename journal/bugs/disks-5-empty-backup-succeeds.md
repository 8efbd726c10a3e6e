# A backup of an empty folder reported success

**How it showed.** With the engine stopped and its disk not mounted, `node backup` wrote 204 bytes and exited 0. They could not be restored.

**Cause.** It checked only that the folder could be read.

**Fix.** It requires the store's marker.

**Test.** `TestABackupOfAFolderWithNoStoreFails`.

**Cost.** None.

**Tried against it.** Nothing yet.
