# A node whose fillers had passed its peers' finalized height never rejoined

**How it showed.** A node with 30% of the stake was cut off and made fillers. Its peers finalized 2,400 blocks, pruned, and stalled. With 80% online
and connected again, nothing became final. If the peers had come back by a checkpoint, five fillers were enough.

**Cause.** The node asked only for a checkpoint above its own top block, and took its own fillers for blocks that had come. So the checkpoint waited for finality, and finality for the node.

**Fix.** Both go by the finalized block.

**Test.** `TestANodeWhoseFillersReachItsPeersFinalizedHeightTakesTheirCheckpoint`, and on whole nodes `TestFinalityResumesThoughANeededNodesFillersHavePassedIt` (slow).

**Cost.** At the end of a stall, a peer that claims to have pruned can make a node restart from a true checkpoint, if it lacks that block just then. Its engine then fetches the payloads from other engines.

**Tried against it.** The planner's seeded model, `TestOneHonestPeerIsEnoughAfterAnyOrderOfFaults`, and the package's hostile peers.
A second reader took half of the fix out, and the first test failed. By reading, a forced checkpoint needs a true finalization that the node lacks, so it cannot be repeated in a stall.
