# A restore on every node lost final blocks

**Found by** a model that judged a record of clusters under faults against every promise.

**Seen.** Every engine's store was put back by 2,400 blocks, and every consensus store was whole. All nodes then stayed at "catching up from height 50 to the finalized block at 2456".
Putting them back by only seconds did the same, if that was to before the terminal block. Nothing said that the blocks were gone.

**Cause.** The spare copies were blocks in the consensus stores, which prune after about 2,300 blocks and hold no mined one.

**Fix.** Every engine keeps [spare copies](../spare-copies.md) of all its blocks outside its store, for as long as its history, and catches up from them. If no copy can be found for 20 s, it says `final blocks are missing`.

**Tests.** `TestAnEngineThatWasPutBackCatchesUpFromItsOwnSpareCopies`, `TestAMinedChainThatEveryStoreHasLostIsTakenUpAgain`, `TestAnEngineSaysSoWhenNoCopyOfAFinalBlockCanBeFound`,
the others in `internal/execution/catchup/spare_test.go`, and those of package `sparecopy`. Both cases that showed the bug now recover on real processes.
