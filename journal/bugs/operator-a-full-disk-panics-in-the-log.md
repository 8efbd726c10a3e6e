# A full disk made a part panic with no remedy in its log, or hang for good

**How it showed.** Found by the tester of the operator's tools, on real processes. A node's disk filled while it caught up. In 14 of 20 runs the engine died with a panic, some of which did not even name the disk. A consensus process that could not make its next log did the same. Worse, when the panic came in a call of the engine API, the engine stayed up and never took another block, though space was back within seconds.

**Cause.** Most commits do not wait for the disk, so a failed write of Pebble's log is found by a later commit. Pebble 2.1.7 then panics with its locks held, and does not call its logger's `Fatalf`. It does the same if it cannot close one log or make the next. In a call, `net/http` recovered from the panic, and every later commit waited for those locks.

**Fix.** The file system under Pebble, which already watched blob files, also watches the live log and the store's folder, and stops the process with the remedy before Pebble hears of the failure. And a panic in a call on a private socket now ends the process, so that it is restarted.

**Test.** `TestALogThatCannotBeWrittenStopsTheStoreWithTheRemedy`, for a write, a sync, a new log and the folder's sync. `TestACheckpointWhoseLogDoesNotFitStopsNothing` keeps a backup from stopping the engine. `TestAPanicInATrustedCallEndsTheProcess`.

**Cost.** Any other bug that panics in such a call now restarts the part, where it used to fail the call.

**Tried against it.** The tester's cases again, on real processes: disks of 20 sizes that fill during a catch-up, for the whole home and for the engine alone, and a disk that is full for seconds under load.
