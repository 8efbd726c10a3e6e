# receipt checkpoint replaced any file, a key included

**How it showed.** It was found by going through every place that deletes or overwrites. `receipt checkpoint --checkpoint owner.key` would write over the key.

**Cause.** It saves in place of whatever is there, so as to replace a stale checkpoint.

**Fix.** The command replaces only a file that is empty, or has a checkpoint's fields. The other commands read the file first, and so already refused.

**Test.** `TestANewCheckpointReplacesOnlyACheckpoint`.

**Cost.** A checkpoint that is damaged past parsing must be deleted by hand.

**Tried against it.** A network file, which is JSON too, and is in the test.
