# A full disk made a part panic, with no remedy in its log

**How it showed.** Found by the tester of the operator's tools, on real processes. A node's disk filled while it caught up. In 14 of 20 runs the engine died with a panic, some of which did not even name the disk. A consensus process that could not make its next log did the same.

**Cause.** Most commits do not wait for the disk, so a failed write of Pebble's log is found by a later commit. Pebble 2.1.7 then panics with its locks held, and does not call its logger's `Fatalf`. It does the same if it cannot close one log or make the next.

**Fix.** The file system under Pebble, which already watched blob files, also watches the live log and the store's folder, and stops the process with the remedy before Pebble hears of the failure.

**Test.** `TestALogThatCannotBeWrittenStopsTheStoreWithTheRemedy`, for a write, a sync, a new log and the folder's sync. `TestACheckpointWhoseLogDoesNotFitStopsNothing` keeps a backup from stopping the engine.

**Cost.** None.

**Tried against it.** The tester's case again, on real processes.
