# A restore that was killed in its last step could not be repeated

**Who found it.** A model that read the code of backups.

**How it showed.** The engine refused the half-filled folder, and so did another restore.

**Cause.** The files are moved into place one by one, since the folder may be a disk of its own. A restore took those for a store.

**Fix.** The marker moves last. While that is still in the draft, the files beside the draft are known to be a restore's, and are deleted. The same is done when a move fails.

**Test.** `TestARestoreThatIsKilledInItsLastStepCanBeRepeated`, which lays the folder out as such a kill leaves it.

**Cost.** None.
