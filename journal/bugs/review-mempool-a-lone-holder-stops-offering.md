# A node that alone held over 2,048 transfers all but stopped offering them

**How it showed.** A miner was cut off across the handoff, took 3,000 transfers and mined them on a fork that lost. None ever reached the chain. A merchant's node took 30,000 during a cut of 20 s,
and 13,360 expired. Blocks were all but empty. Found by the tester of the core, on real processes.

**Cause.** The mempool took any crowd of its own for the network's backlog. It then offered 64 of its clients' transfers a second, and none of any others, among which it counted those of orphaned blocks.
And it always began at the front of the line, so transfers that stayed there hid the rest.

**Fix.** Orphans count as the node's own. Others' transfers keep their 64 a second in a backlog. Each offered transfer that a block takes earns four more offers, up to 1,024 a second,
which go only to transfers that three of the last four blocks had room for. So a real backlog cannot spend them, and bids that no block takes earn none. Half of all offers go to what has been due longest.

**Test.** `TestACrowdThatOnlyOneNodeHoldsSoonReachesBlocksThatHaveRoomForIt`, `TestWhatANodeHoldsAloneIsStillOfferedWhileBlocksAreFull`, `TestOrphansThatWereOfferedInVainAreOfferedAgainAsSoonAsAClientsOwn`
and `TestBidsThatNoBlockTakesDoNotHideALostTransferForEver`. `TestNeitherARealBacklogNorBidsThatNoBlockTakesBringAStormOfOffers` guards the other side.
What is left: `TestKnownIssueAVastCrowdOfBidsThatNoBlockTakesHidesALostTransfer`.

**Cost.** In a backlog a node offers each peer up to 128 ids a second, or 4 KB, where it offered 64. While blocks have room the whole mempool is walked once a second, and not only its first 32,768.

**Tried against it.** The tester's cases, on real processes. The 3,000 were final within 10 s of the heal, and the 30,000 within 46 s. So were the 12,000 of a legacy miner that upgraded late, within 16 s.
Four whole nodes in virtual time carried a backlog of 122,000 and then a burst of 100,000. Offers took 18.8 KB a second of a node, against 19.1 before, in one run each. `scenarios/virtual` and `attackers.toml` passed.
