# A store that has a disk of its own could not be restored

**How it showed.** Found by a fresh reviewer of disks and backups. In a review, with the real program and `node/engine` as a link to another folder. Once that was emptied, a restore said `exists`. Once it was deleted, a restore read the whole backup,
and failed with `not a directory`. Deleting the link, as the message advises, puts the store on the home's disk, which an archive may fill. A mount point cannot be deleted at all.

**Cause.** A restore made its draft beside the folder, and renamed that.

**Fix.** The folder may be there if it is empty, but for `lost+found`. The draft is made in its `staging/`, which the next start or restore clears if a kill has left it.
The files are then moved up, and the marker of the manifest last.

**Test.** `TestARestoreFillsAnEmptyFolderOnAnotherDisk`.

**Cost.** The last step is no longer one rename. A kill in the middle of it leaves a folder that the engine refuses as corrupt, and which must be emptied before the next restore.

**Tried against it.** Half a backup, and a draft left by a kill, in that test. By hand, a link to another file system and one that leads nowhere. A real mount point was not tried.
