# `pay` and `payroll` each paid an invoice that the other had paid

**Found by.** A model that reviewed the release, and one that followed the merchant's guide.

**How it showed.** With one key, folder, payee and reference, the payee got 1,400 for 700, in either order.

**Cause.** Each command read only its own part of the payments folder.

**Fix.** One reader gives all that any command has signed for a name, and a transfer enters the folder under one lock. `pay` goes on with a payroll's equal transfer, and `payroll` refuses the row. Both also ask the nodes.

**Test.** `TestPayKnowsWhatAPayrollHasSigned`, `TestAPayrollKeepsNoRowThatPayHasSignedSinceItsCheck`, and the chapter "by any two commands, on any machines" of `TestAnAccountPaysAPayeeAndReferenceOnce`.
