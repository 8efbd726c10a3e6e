# After a rewrite of the journal, or an eviction, a restart forgot new expiries

**How it showed.** Suspected by a reviewer of [an earlier fix](mempool-a-restart-repeats-old-expiries.md), and shown by a developer, in tests. After a restart some of the last 65,536 expiries were `unknown_transfer` (P29).
In one case only nine had followed. It was not seen on real processes.

**Cause.** A start took the journal's order for the order of expiry. A rewrite that was killed left old expiries repeated at the end, and one that went well put those that came meanwhile before old ones.
And an eviction was not journaled, so a start took the transfer back, and it expired as the newest.

**Fix.** Each expiry is journaled with the generation in which the mempool remembers it, and a start puts it back there, in whatever order and however often it is read. Evictions are journaled.

**Test.** `TestARewriteOfTheJournalDoesNotPutOldExpiriesBeforeNewerOnes` and `TestTransfersThatLostTheirPlacesDoNotExpireAtARestartAndPushOutOthers`, in `mempool`.

**Cost.** The journal's format changed: an expiry takes 49 bytes where it took 40, and so does each eviction. The first start forgets the expiries that an earlier build had saved, but not its transfers.

**Tried against it.** Only those tests.
