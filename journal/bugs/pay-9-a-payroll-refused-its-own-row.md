# A payroll refused its own row

**Found by.** A model that tested paying once.

**How it showed.** A payroll left a row open, and `pay` sent that transfer behind a claim. The payroll then said that the reference was paid already, and paid none of its other rows.

**Cause.** The payroll excused its own transfers in the nodes' lists, but not behind a mark.

**Fix.** `readMarks` takes the same set of transfers.

**Test.** The chapter "if pay sends a payroll's open row" of `TestAnAccountPaysAPayeeAndReferenceOnce`.
