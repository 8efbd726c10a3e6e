# A node that had been off pruned its history unasked

**Who found it.** A model that tested a node's home.

**How it showed.** After three hours away it started with `history = "70m"`, and pruned within a minute.

**Cause.** The guard measured history up to the store's tip, and pruning goes by the tip that the node catches up to.

**Fix.** The guard also compares the oldest block with the clock.

**Test.** `TestAShorterWindowNeedsTheOperatorsWordIfTheBlocksHaveAgedWhileTheNodeWasOff`.

**Cost.** None.
