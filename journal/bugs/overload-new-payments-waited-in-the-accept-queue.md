# After an overload, new payments waited 25 s in the kernel

**Found by** a model that traced the 25 s of [one throttle](../one-throttle.md#measured). Twelve nodes on one core held only 300 of their crowd's calls each, and nine in ten new payments got no answer to their first call.
`ss -ltn` showed 1,800 to 2,850 connections in each node's accept queue.

**Cause.** The node yielded to the scheduler before each accept, so that a burst would not crowd out a block. A starved process got round its queue about 80 times a second.
The kernel's queue is first in, first out, so each connection waited some 30 s, and its client had given up after 2 or 10. The node then read each dead request, while the client joined the queue again.

**Fix.** It accepts 32 at a time. The queues then held 0 to 36. Two more wastes showed at the limit:

- A call whose transfer was refused took a turn and read the chain every 1.7 s. Ten thousand of them filled the line in which new payments wait. It now asks the mempool first, which needs no turn.
- With clients' memory all in use, each answered connection was evicted as idle, and its next call refused, which was 600 to 2,400 of some 5,000 calls a second. Such a connection is now let in again.

**Tests.** `TestABurstOfConnectionsIsAcceptedInAFewPassesOfTheScheduler`, `TestATransferThatWaitsForRoomTakesNoTurnsUntilThereIsSomeOrItIsFinal`, `TestAnIdleConnectionThatHasLostItsRoomIsServedIfThereIsRoomWhenItAsks`.
[A crowd of waiters](../a-crowd-of-waiters.md) has the figures.
