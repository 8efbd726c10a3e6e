# Engines that were cut off together vouched for each other without end

**How it showed.** Six nodes with no miner served a head that was 110 s old.

**Cause.** Three chosen peers at the node's height stood in for a fresh head, in case the miners had quit.

**Fix.** A mined head must be fresh. Level peers show only that the node is in touch, so it takes transfers, and gives the new cause `mining`. `handoff override` goes on under that cause, and reads a pinned block from `/v1/tree`.

**Test.** `TestEnginesThatAreCutOffTogetherDoNotVouchForEachOther` (whole nodes, slow), `TestWhenANodeThatDoubtsItsMinedHeadTakesTransfers` in `catchup`, and `TestABlockCanBePinnedAfterTheMinersHaveQuit` in `operator`.

**Cost.** If the miners quit, head reads stop after 60 block times.

**Tried against it.** Engines that are cut off with enough miners still serve their fork. No node can tell, and the README says why. A second reader found that the fix had left the test of a stale node's wait for its dials with nothing to fail on. It now also requires that the node take no transfers.
