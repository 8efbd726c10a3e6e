# Webhooks with a lost cursor file began again at now

**How it showed.** It was found by going through every place that deletes or overwrites. With `--from now` on its command line and its cursor file gone, `webhooks` passed over all that was paid while it was down, and said nothing.

**Cause.** A missing cursor file was taken for a first run.

**Fix.** The queue records that it has been used. Beside such a queue, `now` does not stand in for a missing cursor: the operator gives one.

**Test.** `TestALostCursorIsNotReplacedByNow`.

**Cost.** One synced write at each start.

**Tried against it.** A shop that has never had an event, which is the test's. If the queue is lost too, nothing tells that from a first run.
