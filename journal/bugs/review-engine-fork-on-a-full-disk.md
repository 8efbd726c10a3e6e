# A nearly full disk still got a fork of the store

**How it showed.** A second reader gave a stalled engine 1 MB of free disk. In an hour it wrote to a fork of its store 500 times. The disk only reported itself full; a write that really fails stops the engine.

**Cause.** [The rebuild of a snapshot](peers-P4-no-snapshot-in-a-stall.md) looked at the disk only after it had made and opened the fork, which copies the store's logs.

**Fix.** It looks first too.

**Test.** `TestANearlyFullDiskGetsNoForkUntilItHasRoom`.

**Cost.** None.

**Tried against it.** Room that comes back, after which the snapshot is rebuilt and served.
