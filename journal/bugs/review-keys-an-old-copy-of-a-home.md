# An old copy of a whole home passed for a node that had been off

**How it showed.** A home was put back from a backup, `signing/` included, in a stall. The node had alone seen that round's notarization and finalized, and now notarized a rival.

**Cause.** The copy's content is just that of a node which was off since, and such nodes must vote for a stall to end. So the record's age cannot decide.

**Fix.** In part. A key's mark also names the moment at which the record's file was made. Linux keeps that on its usual file systems, and no tool for copying can set it.
So in a copy the keys have no record, and sit out a stalled round. An image of the disk keeps that moment, and so does a copy that is written over the file in place.

**Test.** `TestAnOldCopyOfAHomeCoversNoKeyUntilThatHasSignedThere`. What is left is `TestKnownIssueAnOldCopyOfAWholeHomeNotarizesAgainstItsFinalize`.

**Cost.** A home that is rightly moved to another disk, in a stall that needs it, waits for `validator adopt`. So would one on a file system that changes a file's birth by itself.

**Tried against it.** The test also renames the home and changes the file's rights, on ext4. A second reader ran the package's tests on tmpfs, on an overlay, and on ramfs, which keeps no births.
That found [a fault on overlays](review-keys-a-record-on-an-overlay.md). No network file system was tried.
