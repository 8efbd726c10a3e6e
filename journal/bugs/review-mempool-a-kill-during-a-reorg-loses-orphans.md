# A node that was killed during a reorganisation could lose the orphaned transfers

**How it showed.** Found by the tester of the core, on real processes, and separately by a developer, by reading. A miner that was cut off mined 22,000 transfers, and was killed
as it changed fork. None reached the chain (P23, P14). The tester also saw, by reading, that a full disk would do the same, and so would a crash that lost an unsynced block.

**Cause.** A rewrite of the journal keeps only what waits, so a mined transfer's only copy is then its block. Nothing ordered the writes between the two.
The chain dropped blocks before the mempool journalled their transfers, and the journal forgot transfers before their block was on disk.

**Fix.** A transfer is on disk in the one before it leaves the other. The chain has orphans journalled and synced before the commit that drops them, and before it installs a snapshot,
and stops if that fails. A rewrite keeps them until the mempool has taken them back, and syncs the chain before it deletes the old journal.

**Test.** `TestOrphansOutliveAKillBeforeThePoolHasHeardThatTheirBlockIsGone`, `TestThePoolHearsOfEachOrphanWhileTheChainStillHasIt`, `TestABlockWhoseTransfersCannotBeSavedIsNotDropped` and
`TestAJournalThatCannotBeWrittenReportsThatOrphansAreNotSaved`. On a whole engine, `TestAnOrphanIsOnDiskBeforeItsBlockIsDropped` and `TestTheJournalForgetsAMinedTransferOnlyOnceItsBlockIsOnDisk`.

**Cost.** Every orphan is written to the journal once more, even one that the new chain holds. A commit that drops transfers waits for one sync, so a long reorganisation waits for one a block.
A rewrite takes two more syncs.

**Tried against it.** Those tests, and the tester's kill on real processes. The full disk and the loss of power were played only on a disk in memory.
