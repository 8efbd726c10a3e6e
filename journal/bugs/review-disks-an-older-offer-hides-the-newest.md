# A node took no snapshot from a peer that had pruned the blocks of its older one

**How it showed.** With blocks an hour apart, an empty node asked its only peer for headers for ten minutes, and never caught up. It takes two snapshots that are further apart in time than the peer's history is long, as across a long blackout.

**Cause.** The node asked in one request for the headers down to the deepest offer. The peer lacked the last of them, so the whole answer was refused, and with it the proof of the newest offer.

**Fix.** Each request ends at the next offer. What has been proved by then is kept if a deeper request fails.

**Test.** `TestANodeTakesItsOnlyPeersNewestSnapshotThoughTheOlderOnesBlocksArePruned`, on whole engines in virtual time.

**Cost.** One request for each height that is offered, where there was one for each 1,024 headers.

**Tried against it.** The package's tests of false offers and of resumed snapshots still pass.
