# An engine that joined by a snapshot after a surge passed a node's 600 MB

**Who found it.** A model that tested the engine.

**How it showed.** After a surge of over a million transfers with memos, the engine that joined peaked at 611 to 672 MB, with no clients.

**Cause.** It fetched the hour before the snapshot in eight legs of sixteen blocks at once, whatever they weighed, and held each leg until all of it had come.

**Fix.** Only one answer of each leg is fetched ahead. The rest of a leg is fetched when it is needed, eight blocks at a time. After a surge of 1,136,000 the engine then peaked at 339 MB, in one run.
To size legs by their headers was not built: the hour that a pivot names may reach back further than any peer's headers.

**Test.** `TestFewOfTheHeavyBlocksBeforeASnapshotAreInMemoryAtOnce`.

**Cost.** More requests where blocks have over about 550 transfers.

**Still open.** [The parts of a node](../node-cost.md#the-budget) are bounded one by one, and their sum is over 600 MB. `TestKnownIssueAFullLogTakesABusyNodePastItsMemory` measures one of them, the mempool with a full log, and takes the rest from that page.
