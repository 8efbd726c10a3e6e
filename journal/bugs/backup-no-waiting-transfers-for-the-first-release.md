# Going back to the first release leaves pending transfers behind

**Who found it.** A model that tested the fixes.

**How it showed.** After a restore, that release paid none of 20 transfers that the upgraded node had called pending. Upgrading again paid all. A backup of its own stopped home also lacked its waiting transfers.

**Cause.** That release reads only `engine/pool/`, which no backup holds, and never `mempool/`.

**Fix.** None. Its restore calls a backup damaged if any file of the store lies deeper than `engine/*`, so adding the folder would spoil the very backup that going back needs. The runbook now says what such a backup lacks, and to let transfers become final first.

**Test.** `TestKnownIssueABackupOfTheFirstReleasesHomeLacksItsWaitingTransfers`.

**Cost.** An operator who goes back must wait, or have clients send again.
