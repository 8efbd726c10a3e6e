# An archive in its first run deleted its history when it fell behind

**How it showed.** An archive that had never been restarted fell 12,000 blocks behind, as when its consensus process is down for 2.5 hours. It took a snapshot, and its receipts and past balances were gone.

**Cause.** Whether it had history to protect was asked once, at the start, when the store was empty. Nothing guarded the deletion itself.

**Fix.** The store carries a guard, which is set once an archive has blocks that are final, or that it has served, or that it starts with. `Chain.Install` refuses to replace a guarded store, and `snapshot_beyond` no longer lifts that. Only `engine.give_up_history_below` does, while the tip is below that height, so a word given once does not stand for ever.

**Test.** `TestAnArchiveInItsFirstRunReplaysAGapThatAnotherNodeWouldJump`, on whole engines in virtual time.

**Cost.** The store's format is `engine/9`. An archive that is far behind replays, however long that takes. So does a wiped one that is restarted after its first mined blocks and before it has begun its first snapshot.

**Tried against it.** An empty archive fetches mined blocks before it hears what is final. A guard on any block at all would have made it replay the whole chain, so those do not count: `TestAWipedArchiveThatHasFetchedSomeMinedBlocksStillStartsFromASnapshot`. A second reader found that no test held the guard of an archive with only mined blocks, and added `TestAnArchivesMinedBlocksAreGuardedOnceItHasServedThemOrStartedWithThem`. By reading, an archive that is still unguarded has served nothing and has nothing final. The guard had also [opened a hang](review-disks-an-archive-never-ends-its-trusted-snapshot.md).
