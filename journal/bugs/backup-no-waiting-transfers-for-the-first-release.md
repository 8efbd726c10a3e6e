# Going back to the first release left pending transfers behind

**Who found it.** A model that tested the fixes.

**How it showed.** After a restore, that release paid none of 20 transfers that the upgraded node had called pending. Upgrading again paid all. A backup of its own stopped home also lacked its waiting transfers.

**Cause.** That release reads only `engine/pool/`, which no backup held, and never `mempool/`.

**Fix.** Its restore calls a backup damaged if any file lies deeper than `engine/*`, but it stops reading at `SHA256SUMS`. So `engine/pool/` now follows that list, with a list of its own. Either release restores such a backup, and this one brings back the transfers.
Going back takes a restore in any case, so the restore of such a backup also writes the home's `mempool/` into `engine/pool/`.

**Test.** `TestABackupOfTheFirstReleasesHomeHoldsItsWaitingTransfers`, `TestTransfersThatAreCopiedToTheFirstReleasesJournalNeedNoLog`.

**Cost.** The restore must be this release's, since nothing can change what the first release's own commands leave out.
