# A payment from before a request was taken to pay it

**Who found it.** A model that tested the clients.

**How it showed.** A reference was used again 70 s after it was paid. `request wait` exited 0 with the old receipt, or 2 through a node whose list failed.

**Cause.** Only the search at the expiry looked at `issued`. The poll took a payment of any age.

**Fix.** Both judge an entry by one rule, which has the bound. The receipt proves the block's time.

**Test.** `TestAPaymentFromBeforeARequestDoesNotPayIt`, and its twin in `till.test.ts`.

**Cost.** None. A request that never expires still has no `issued`, and so no bound, since wallets of the first release refuse that parameter.
