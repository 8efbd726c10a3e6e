# A backup made while a snapshot was fetched counted chunks that it lacked

**Found by** a model that tested the backups.

**How it showed.** With a slow checkpoint, backup and restore exited 0. The restored node stopped with `store is corrupt`.

**Cause.** Pebble chooses a checkpoint's tables first and copies its log last. A chunk is ingested as a table, and its progress goes into the log.

**Fix.** `disk.DB` has its own `Ingest` and `Excise`, which wait for a checkpoint.

**Test.** `TestACheckpointHoldsNoCommitWithoutTheChangeOfTablesBeforeIt`.

**Cost.** A snapshot's import pauses while a checkpoint is made.
