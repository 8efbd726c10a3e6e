# A payment that could not be printed had "failed"

**Who found it.** A model that tested the clients.

**How it showed.** With their output on a full disk, `pay` and `refund` exited 1 after the money had moved.

**Cause.** The write's error became the command's. So did a signal early in a repeat, and any error part of the way through a payroll.

**Fix.** These exit with 3. The outcome of a transfer goes to standard error.

**Test.** `TestAPaymentThatCannotBePrintedHasNotFailedAndIsPaidOnce`, `TestARepeatThatIsStoppedAtOnceHasNotFailed`.

**Cost.** None.
