# A start that missed one empty file deleted the store

**How it showed.** A store was copied without `marker.manifest.*`, which has no bytes. The next start left 1 of its 15 tables.

**Cause.** Without that file Pebble makes a new store, and deletes the old files as obsolete.

**Fix.** `disk.Open` refuses a folder that has tables or logs and no such marker, before Pebble sees it. That covers both processes' stores.

**Test.** `TestAStartThatMissesTheStoresMarkerDeletesNothing`.

**Cost.** One listing of the folder at each start.

**Tried against it.** A store that has only a log, which is in the test. The tests that cut the power during a start still pass. A second reader cut the power at each write of a store's making, with 0 to 100% of unsynced data kept, and each store started: `TestAPowerCutAtAnyWriteOfAStoresMakingLeavesOneThatStarts`.
