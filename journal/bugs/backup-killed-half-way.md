# A backup that was killed could not be repeated

**Who found it.** The model that mended the other faults of backups, by reading.

**How it showed.** Half a file stayed under the name of the backup, and the repeat refused that name.

**Cause.** The file was written in place.

**Fix.** It is written as `.partial`, and named once it is whole.

**Test.** `TestABackupThatIsKilledLeavesItsNameFree`.

**Cost.** A killed run's file must be deleted by hand, as before.
