# A backup after an interrupted salvage exited 0, and held no pending transfer

**Who found it.** A model that tested the salvage of the mempool.

**How it showed.** A bit flipped in the mempool, and the engine was killed as it salvaged that. A backup of the stopped home then restored 0 of 1,500 pending transfers. The home itself still had them all.

**Cause.** The rows were in the folder that the salvage had set aside. A backup passes over folders, and the empty store that was left was sound. The copy for the first release had the same gap.

**Fix.** Both refuse a store whose salvage has not ended, and say to start the node once.

**Cost.** Such a home cannot be backed up, or go back to the first release, until it has started.

**Tests.** `TestNoBackupIsMadeOfAMempoolWhoseSalvageWasKilled`, `TestAHalfSalvagedLogIsNotCopiedForTheFirstRelease`.
