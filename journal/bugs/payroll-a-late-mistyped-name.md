# A mistyped name paid a payroll again after 20 days

**Found by** the author of the guard, who listed it as a known issue.

**How it showed.** A file that was paid as `wages`, and run 21 days later as `wgaes`, was paid again.

**Cause.** Older records were not read, so that next month's equal wages would need no flag.

**Fix.** Every record of the payer is read. After 20 days a row counts as new only if its memo differs. The error names the newest payrolls first.
To judge by the names was rejected, since `wages-2027-02` is both a slip for `wages-2027-01` and its successor.

**Test.** `TestAMistypedNameIsRefusedHoweverLateItComes`. "An early next month" in `TestAPayrollThatRepeatsNoRecentPaymentNeedsNoFlag` was this very case, and now has a new memo.

**Cost.** Equal monthly wages need the month in their memos, new references or `--again`. A script that always gives that flag has no guard. A run takes longer as the records grow.
