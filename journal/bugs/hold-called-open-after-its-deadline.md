# A hold was called open after its deadline

**Found by** a model that tested the clients, as a lead.

**How it showed.** `hold show` said "open" and exited 0 for a hold that its taker could no longer capture.

**Cause.** It asked only whether the ledger still had the hold, which it does until someone returns it.

**Fix.** If the proved block is past the deadline, it says "overdue" and exits 2. Its JSON keeps the ledger's `open`, and adds `overdue`.

**Test.** `TestAHoldIsNotCalledOpenOnceItCannotBeCaptured`.

**Cost.** None.
