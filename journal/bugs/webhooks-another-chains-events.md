# A test chain's payment was announced to the live server

**Who found it.** A model that tested the connectors.

**How it showed.** A process that kept its cursor's path, on another network file, sent a queued `transfer.received` of the old chain before it refused the cursor.

**Cause.** The dispatcher started before any check, the chain was compared only once a block had come, and the queue named neither its chain nor its cursor.

**Fix.** The queue has a label with its chain and a random id, which the cursor file repeats. All is checked before the dispatcher starts. A queue of the first release takes its chain from its cursor.

**Test.** `TestAnotherChainsEventsAreNeverDelivered`, `TestAnotherCursorsQueueIsRefused`, `TestAQueueOfTheFirstReleaseTakesItsChainFromItsCursor`.

**Cost.** With `--trust-node` and no network file, a backlog waits until a node answers. A used queue of the first release is refused without its cursor.
