# A release that refused a newer store had rewritten some of its files

**How it showed.** From outside, with two real builds: the older one refused the migrated store, as it should, but the manifest, the options and the log had changed. The runbook says that it changes nothing. No data was lost, and the newer build still opened it.

**Cause.** The format was read after Pebble had opened the store for writing, which flushes its log.

**Fix.** A start first reads the format through an opening that only reads.

**Test.** `TestAStoreThatCannotBeMigratedIsRefusedWithItsRemedyAndLeftAsItWas` now compares the files' names and sizes.

**Cost.** Each start reads the store's log twice. On a busy machine that added 0.09 to 0.16 s with a log of 8 MB, in an opening of about a second, and 0.25 to 0.33 s with one of 24 MB.

**Tried against it.** The tests of flipped bits and failed operations pass with it.
A second reader counted the operations on copies of a running store, with a long log, after an ingestion and after a very large batch. A refusal wrote nothing but the lock.
