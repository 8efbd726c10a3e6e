# A request that was made again before the handoff hid its mined payment

**Found by.** A model that tested paying once.

**How it showed.** By reading, and then in a unit test: a request that was made again with a lifetime, over an hour after a mined block had paid it, was called unpaid. Within the hour it does not show, so a devnet did not show it.

**Cause.** `dateOfSale` took `no_finality_yet` for an empty list, and gave the request a new date.

**Fix.** Both libraries give no date unless a node has listed. Such a request is searched for from the first block, so on a long chain its expiry may stay unknown, and its payer may need `--unpaid`.

**Test.** `TestARequestThatIsMadeAgainWithALifetimeFindsItsPayment`, and its twin in `till.test.ts`.
