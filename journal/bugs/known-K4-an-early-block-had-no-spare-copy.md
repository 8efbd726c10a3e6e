# A block that was proposed early had no spare copy

**Found by** the model that made the [spare copies](../spare-copies.md), which tried to reproduce the loss that was [suspected in run 33](a-final-block-had-no-spare-copy.md).

**Seen.** Five nodes of `b180da5f` took bursts of 160 transfers, and had every engine's store put back together, again and again. Every consensus store stayed whole.
They shared four cores with other work. Two runs of three halted for good, at the 10th and the 8th time that the stores were put back. The third lasted through all 16.

    still syncing  height=141 peers=4 reason="catching up from height 141 to the finalized block at 151"
    catching up is held up; trying again  error="headers up to 74d0fbee: no peer could supply it"

All five stood at the same height, and clients had been told of the next ten blocks. So not even its proposer could execute block 142.

**Cause.** A proposer may make its block before it has the parent's notarization. The core then sends the block, but holds it in memory, and stores it only when the notarization comes.
The driver replaced the blinded payload with the whole one straight after proposing. It found no such block, and did nothing. The block was stored blinded later, like everyone else's.
Blocks are early when votes are slow, which is why only loaded machines showed it.

The homes of those runs were not kept, so that block 142 was early is inferred. But with votes held back by half a slot, the old code loses a final block five times in five, and the new code never.

**Fix.** The driver keeps the whole payload until the core stores the block. And every engine now has a spare copy of its own.

**Test.** `TestAPayloadOutlivesEveryEngineThoughItWasProposedBeforeItsParentWasNotarized`.

The two seeds that had halted were played again on the new code, and lost nothing in 18 and 14 such faults.
