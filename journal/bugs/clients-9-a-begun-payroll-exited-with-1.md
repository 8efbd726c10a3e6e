# A payroll that had paid some rows exited with 1

**Found by.** A model that tested the clients.

**How it showed.** The payer was still short at the repeat, which said "none of them was sent", with no report. A bad line or a changed row did the same.

**Cause.** The exit code went by the report, and a failed check gave none.

**Fix.** Once anything is signed for a payroll, each failure exits with 3. A payer who is short gets the report too.

**Test.** `TestAPayrollThatMayHavePaidNeverExitsAsIfNothingWasSent`.
