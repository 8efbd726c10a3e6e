# An archive that lost its store ignored its own spare copies

**Who found it.** A model that tested the spare copies, before any release had them.

**How it showed.** The archive took a snapshot, and then never regained its older history, since its peers had pruned. Its own copies held all of it.

**Cause.** The rebuilding of history asked only other hosts.

**Fix.** Each round first takes what the spare copies have. They need not hold the genesis block, which has no transfers.

**Test.** `TestAnArchiveThatHasLostItsStoreRebuildsFromItsOwnSpareCopies`.
