# After a kill during a start, live backups called a sound store corrupt

**Who found it.** A model that tested the salvage of the mempool.

**How it showed.** After 4 of 31 kills that were aimed at the opening of a store, the next run's backups failed with "malformed manifest". A restart cured it, and nothing was lost.

**Cause.** The killed start had flushed its log and made no new one. With nothing to replay, the next began no manifest, and Pebble's checkpoint copies only as many bytes as this run has written to one.

**Fix.** A checkpoint whose manifest is empty is made again after a flush. That covers live exports and forks too.

**Cost.** One flush, in that case alone.

**Test.** `TestACheckpointOpensThoughTheStoreHadNoLogToReplay`.
