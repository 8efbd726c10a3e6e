# An orphan that had entered late was unknown for good if it expired while the node was off

**How it showed.** Found by the tester of [the fix that keeps orphans on disk](promises-a-reorg-larger-than-the-mempool.md), on real processes, and opened by it. 318 transfers that were `pending` again were `unknown_transfer` after a restart that spanned their expiry.

**Cause.** An orphan that entered from its file was not written to the journal, which is what remembers expiries.

**Fix.** It is journaled as it enters.

**Test.** `TestAnOrphanThatEnteredLateIsRememberedIfItExpiresWhileTheNodeIsOff` in `mempool`.

**Cost.** Such an orphan is written once more each time that it enters.

**Tried against it.** A new tester ran the script again, also with SIGKILL, and none was forgotten. Through 14 power cuts all 5,500 orphans arrived.
