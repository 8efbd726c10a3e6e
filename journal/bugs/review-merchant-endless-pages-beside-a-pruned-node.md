# Beside a pruned node, a liar holds a search until its timeout (open)

**How it showed.** The honest node listed what it had, and said that its history ends. A liar sent empty pages, each with `has_more`. The search ran until its deadline, and then gave no entries.

**Cause.** Only a whole list starts the 5 s that the other nodes have. Each page has a timeout, but nothing bounds their number. The SDK reads the same, and was not run.

**Fix.** None was tried. A short list could start those 5 s too, but an honest archive that needs longer would then be cut off.

**Test.** `TestKnownIssueBesideAPrunedNodeALiarHoldsASearchUntilItsTimeout`.

**Cost.** None.

**Tried against it.** The same liar beside a whole list, and a silent node beside a pruned one. Both searches end in time.
