# A second return to the first release dropped pending transfers

**Who found it.** A model that tested the operator's tools.

**How it showed.** A node upgraded and went back. Later it was stopped, backed up and upgraded, called a transfer pending, and went back again. The transfer was then unknown, and never paid.

**Cause.** A restore knew a backup of the first release by its having no `mempool/`. But the first return leaves that folder in the home, and a backup of the stopped home includes it.

**Fix.** The restore reads the format of the backup's store. That mends the backups that are already made too, which leaving the folder out would not.

**Test.** `TestASecondReturnToTheFirstReleaseKeepsTheHomesWaitingTransfers`.

**Cost.** A restore opens the store once, to read one key.
