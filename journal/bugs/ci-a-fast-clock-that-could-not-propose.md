# A test waited for a block that version 3 forbids

**Who found it.** CI. Alone it then passed 48 runs. With the state below forced, the node made no block in four runs of four.

**How it showed.** `TestAQuorumReturnsAfterPartOfItBootedWithAFastClock` gave up waiting for its node to propose ahead of time.

**Cause.** The node was killed while its head was an opener with no notarization. Version 3 has no fillers, so no block can follow that in a stall.

**Fix.** The test pauses the node, and kills it only if a copy of its store ends in a notarized block. It plays that fault once, and requires a block that is dated an hour ahead.

**What failed.** The first fix played the fault up to ten times, until a block came. A second reader found that less strict, since it never asked why none had.
The second chose its moment by the signature logs alone, and hung in 2 runs of 40. A node saves its own block before it logs it.

**Cost.** None. A run takes about 15 s.
