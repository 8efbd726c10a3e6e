# A key that had been left to a twin still counted as having its record

**How it showed.** A node found its key running elsewhere, and fell silent. The other node was stopped and this one restarted, as the runbook says. The key did not sit out the stalled round, though it may have finalized in it on the other node.

**Cause.** Its mark stayed, so the home's record passed for all that it had signed.

**Fix.** A node that finds a twin takes that key's mark away.

**Test.** `TestAKeyThatWasLeftToATwinHasNoRecordHere`, on whole nodes.

**Cost.** If finality needs that key, the remedy now ends with `validator adopt`.

**Tried against it.** A key that is taken out by hand and copied back shows no twin, which was [another bug](review-keys-a-key-that-is-copied-back.md).
A second reader saw the test fail without the fix.
