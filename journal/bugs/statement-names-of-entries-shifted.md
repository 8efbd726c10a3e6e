# The books' entries changed their names

**Found by** a model that tested the fixes.

**How it showed.** A bundle had two refunds. Once deposits had lines of their own, the second refund had a new name, and an importer booked it twice.

**Cause.** Lines were numbered after the deposits had been put among them.

**Fix.** A deposit's line takes its step's number, and a `d`.

**Test.** `TestADepositsLineShiftsNoOtherEntrysName`.

**Cost.** None. No release has the other names.
