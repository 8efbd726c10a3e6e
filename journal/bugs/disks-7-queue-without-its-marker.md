# The webhooks' queue was deleted if it missed one empty file

**How it showed.** It was found by going through every place that deletes or overwrites. It is [the stores' bug](disks-4-missing-marker-deletes-the-store.md) in the queue of undelivered events.

**Cause.** The queue opens Pebble by itself.

**Fix.** It makes the same check first.

**Test.** `TestAQueueThatMissesItsMarkerIsRefusedAndKept`.

**Cost.** None.

**Tried against it.** The test puts the marker back, and starts again.
