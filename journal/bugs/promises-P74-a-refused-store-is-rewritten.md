# A release that refused a newer store had rewritten some of its files

**How it showed.** From outside, with two real builds: the older one refused the migrated store, as it should, but the manifest, the options and the log had changed. The runbook says that it changes nothing. No data was lost, and the newer build still opened it.

**Cause.** The format was read after Pebble had opened the store for writing, which flushes its log.

**Fix.** A start first reads the format through an opening that only reads.

**Test.** `TestAStoreThatCannotBeMigratedIsRefusedWithItsRemedyAndLeftAsItWas` now compares the files' names and sizes.

**Cost.** Each start reads the store's log twice. That is at most some tens of megabytes, and was not timed.

**Tried against it.** The tests of flipped bits and failed operations pass with it.
