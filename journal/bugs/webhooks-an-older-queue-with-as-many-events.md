# An older queue passed for the newest, if no event lay between them

**Found by** a model that tested the clients.

**How it showed.** A run left an account out, and the queue was then restored from before it. That account never heard of a payment.

**Cause.** The queue's age was judged by its count of events, which a new gap does not change.

**Fix.** The cursor file also has the revision of the queue's label.

**Test.** `TestAQueueFromBeforeAnAccountWasLeftOutIsOlderThanItsCursor`.

**Cost.** One more field in each. Files that lack it still open.
