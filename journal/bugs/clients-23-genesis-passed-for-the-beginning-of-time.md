# A relaunched chain's genesis passed for the beginning of time

**Found by.** A model that tested the clients.

**How it showed.** Statements and searches of an earlier time said, as proved, that nothing had happened, and a request was paid again.

**Cause.** Nothing that says no looked at the network file's predecessors.

**Fix.** Each asks `CheckCovers`, or the SDK's `Predecessors`. A time before genesis, or none, is missing history. The proxy refuses an empty search by reference, and marks any other. The wallet's settings carry the predecessors. A request that is made anew with a lifetime is dated on the new chain, so only its payee can know of an old payment, as with one that is pruned.

**Test.** `TestARelaunchedChainSaysNoOnlyOfItsOwnTime`, its twin in predecessors.test.ts, and `TestAPeriodThatBeginsBeforeARelaunchHasNoStatement`.
