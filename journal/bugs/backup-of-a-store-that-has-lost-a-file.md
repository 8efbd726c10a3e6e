# A store that had lost a file of accounts gave a backup that did not open

**Found by** a model that tested the backups.

**How it showed.** With one `.rows` file deleted, backup and restore exited 0. The restored engine said `store is corrupt`.

**Cause.** A backup took the files that the folder had, and never compared them with those that the store lists.

**Fix.** It first opens each held store read-only, counts its commits, and opens every listed file of rows. It does not read every page.

**Test.** `TestABackupOfAStoreWithALostOrShortFileFails`.

**Cost.** Each backup replays the stores' logs in memory, and holds a stopped engine's lock for that much longer.
