# One flipped bit in the mempool's log cost every pending transfer

**Who found it.** A model that tested the core.

**How it showed.** With one bit flipped in `mempool/`, the engine would not start until the folder was deleted. All 800 pending transfers then expired.

**Cause.** The log was opened whole or not at all, like the stores that peers can fill again.

**Fix.** A start reads the whole log. If it is corrupt, the folder is set aside, and its bytes are searched for rows, which prove themselves by id and signature. That needs no manifest, index or checksum,
so one way serves for every kind of file. In up to 32 rows that do not check, each bit is tried the other way. The old folder goes once the new log is synced. A restored log is treated alike.

**Test.** `TestACorruptLogIsSalvagedWholeThroughAPowerCutAtAnyWrite` and `TestASalvageTakesNoRowWithAFalseSignature`. `TestNoFlippedBitLosesATransferInSilence` no longer accepts a refusal to start.

**Cost.** Each start reads the log once more. A salvage checks a signature for each row, and forgets the remembered expiries, which cannot prove themselves.
A row with wider damage is lost, and so is a bundle whose offset of signatures is hit.
