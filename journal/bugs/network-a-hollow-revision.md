# A peer's network file escaped the guard on empty entries

**Who found it.** A model that tested the guards on input, by reading.

**How it showed.** In a test, a revision with 100,000 empty signatures was built in memory before it was refused.

**Cause.** Only the reader of whole files had [the guard](files-refused-only-after-gigabytes.md).

**Fix.** Both readers share it.

**Test.** `TestARevisionOfEmptyEntriesIsRefusedUnparsed`.

**Cost.** None.
