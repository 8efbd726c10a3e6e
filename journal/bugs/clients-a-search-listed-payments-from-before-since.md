# A search listed payments from before `--since`

**Who found it.** A model that tested the clients.

**How it showed.** The node was away for a second. `find --since` exited 0 with an older payment, and the SDK listed it too.

**Cause.** `since` became a height. If that block was not found the height was too low, and nothing looked at an entry's date.

**Fix.** Entries are left out by their date, whether they come from blocks or from an index. The height only saves reading.

**Test.** `TestASearchListsNothingOlderThanSinceThoughItsFirstBlockIsNotFound`, and its twin in `fresh.test.ts`.

**Cost.** After such a fault a search of a long chain may run out of time, and exit 3.
