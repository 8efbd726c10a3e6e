# A failed sync of a store's folder during a start was a panic with no remedy

- **Found by** a model that failed each file operation of a start in turn.
- **How it showed.** At two of them the engine exited with 134 and a dump, and did not say `disk failed`. Nothing was lost.
- **Cause.** Until a store is open, failures are left for Pebble to return. But it panics if the sync that follows the move of a marker fails.
- **Fix.** That sync's failure stops the process as a disk fault, even during a start. To recover from the panic was tried first, and failed, since it is on the goroutine of a flush.
- **Test.** `TestAFailedSyncOfAMarkersFolderDuringAStartIsADiskFault`, and the finder's script.
- **Cost.** None.
