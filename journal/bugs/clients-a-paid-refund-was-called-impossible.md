# A refund that had been paid was called impossible

**Who found it.** A model that tested the clients.

**How it showed.** A sponsored bundle returned 300 under a reference. `refund` with the same amount and reference exited 2.

**Cause.** The earlier refund was sought by the bundle's reference, which need not be the step's.

**Fix.** If that finds nothing, all of the account's entries since the sale are read. To find nothing is never a verdict.

**Test.** `TestARefundIsFoundInABundleThatHasAnotherReference`, and its twin in `refund.test.ts`.

**Cost.** Such a repeat takes a second search.
