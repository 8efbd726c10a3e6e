# A restore of another chain's backup succeeded

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, and then in a test. The restore reported success, and put the other chain's store and network files into the home. The engine refuses such a store,
but the files stayed in `networks/` after the store had been deleted.

**Cause.** Nothing compared the two network files.

**Fix.** A restore does, before it changes anything in the home.

**Test.** `TestARestoreRefusesTheBackupOfAnotherChain`, which then restores into a home of the right chain.

**Cost.** None. It is found only once the whole backup has been read and checked.

**Tried against it.** Nothing.
