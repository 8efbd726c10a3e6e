# One try that no node took blocked a cancellation, or a hold's return, for ever

**Found by.** A model that tested the clients on pruned nodes.

**How it showed.** After a week, `grant revoke` and `hold return` exited with 3 at every repeat, and the biller went on billing.

**Cause.** A saved transfer stood until it was proved to have expired, which pruned nodes cannot do.

**Fix.** For what the ledger does only once, one that is past its expiry is passed over if a fresh block shows the thing still undone.

**Test.** `TestATryThatCanNeverBeSettledDoesNotKeepAnOpenHoldFromBeingEnded`.
