# A stall fills memory and disk without bound (open)

**How it showed.** With no votes for three hours, a core held 1,799, 1,800 and 1,800 more blocks after each. Its heap grew by about 1 KB a block, which is some 45 MB a day. Every block is on disk too.

**Cause.** A filler is made in every slot, however long the stall, and nothing can be dropped until something is final.

**Fix.** None yet. Fillers should come ever more rarely as a round ages, such as half as often with each hour, which bounds their number. They also settle a round that is split, so
this slows the return of finality, and must go through the model checker and the simulator.

Era proofs are kept for ever, and that is no bug: receipts and new nodes need every one. A deposit each minute used to end an era each minute. Now a change of the set waits for a seed,
which is taken every 4,096 rounds, so by arithmetic the 120 MB a day are under 2.

**Test.** `TestKnownIssueAStallAddsBlocksToMemoryAsFastAtItsEndAsAtItsStart`, which is expected to fail.

**Cost.** None.

**Tried against it.** No fix was tried. The test's blocks have no payloads, and no node was run until it failed.
