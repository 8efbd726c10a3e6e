# A deposit that met a full queue was reported as `insufficient_funds`

**How it showed.** By reading; api.md admitted it.

**Cause.** A block records only that a transfer was declined, and every decline was given one reason.

**Fix.** A declined deposit has the reason `deposit_declined`, which names both causes. The API, both libraries, the commands and the explorer use it.

**Test.** `TestADeclinedDepositIsNotBlamedOnThePayersFunds` and `TestTheReceiptOfADeclinedDepositDoesNotBlameThePayersFunds`. They decline the deposit for want of funds, since the reason depends only on the payee. The SDK's line has no test.

**Cost.** A third reason in the API. The status of a declined transfer reads that transfer from its block.

**Tried against it.** Only the tests.
