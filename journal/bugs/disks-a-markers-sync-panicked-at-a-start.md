# A failed sync of a store's folder during a start was a panic with no remedy

- **Found by** a model that failed each file operation of a start in turn.
- **How it showed.** At two of them the engine exited with 134 and a dump, and did not say `disk failed`. Nothing was lost.
- **Cause.** Until a store is open, failures are left for Pebble to return. But it panics if the sync that follows the move of a marker fails.
- **Fix.** That sync's failure stops the process as a disk fault, even during a start. To recover from the panic was tried first, and failed, since it is on the goroutine of a flush.
- **Test.** `TestAFailedSyncOfAMarkersFolderDuringAStartIsADiskFault`, and the finder's script.
- **Cost.** None.

## A restore then failed with no word

- **Found by** a model that tested this fix, by failing each file operation of a restore that goes back to the first release.
- **How it showed.** The command failed and printed nothing, at 37 of 140 places for a full disk and at 8 for a failing one. Some of those had been panics, and the rest were silent before too.
- **Cause.** A store that is given no logger logged its fatal error to nowhere, and ended the process.
- **Fix.** Any such store prints the error, with its remedy.
- **Test.** `TestAStoreWithNoLoggerSaysWhyItEndsTheProcess`.
