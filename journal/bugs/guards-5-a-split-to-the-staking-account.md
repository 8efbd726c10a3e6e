# A split to the staking account left the wallet sending for ever

**Found by** a model that tested the guards against bad input (guards-5, and guards-7 for the SDK).

**How it showed.** The wallet signed and saved a bundle that no node reads, so it could neither apply nor be proved to have expired. The SDK also paid a stranger's request for an exit or a deposit as an invoice.

**Cause.** `checkBundle` lacked the ledger's rule for reserved accounts, and neither library held a request to it. A parsed request was an order like any other.

**Fix.** `misusesReserved` is that rule. `checkBundle` and the check of a request use it, and the wallet drops a saved bundle that breaks it. Both libraries also refuse a request to the zero address. `parseRequest` marks a request that could move stake, and neither signing nor `accept` takes one. Its owner pays an order of its fields.

**Test.** client/testdata/requests.json, which both libraries read; two tests in request-terms.test.ts; and "a saved payment that can never be settled leaves a way to pay", in wallet.test.ts.
