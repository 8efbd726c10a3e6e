# A stranger's invoice retired the payer's validator, and `--subscribe` agreed to splits

**Found by.** A model that tested the guards against bad input.

**How it showed.** A request to the payer's own address, with an exit's memo, was paid with exit code 0. A subscription of 9.99 also paid a split of 5,000.00.

**Cause.** `pay --request` passed on any payee and memo, and took one flag as consent to two parts.

**Fix.** It refuses deposits, exits and stays, which `validator pay` explains and checks. Each other part needs its own flag.

**Test.** `TestNoInvoiceRetiresOrKeepsAValidator`, `TestAnOwnerPaysOnlyItsOwnDepositOrExitAndEachOnce` and `TestASubscriptionWithASplitNeedsBothConsents`.
