# On a fast clock a refund gave no answer for an hour

**Found by** a model that followed up other testers' leads.

**How it showed.** On a clock that was eleven minutes fast, `refund` signed nothing and said nothing.

**Cause.** A plain refund skipped each window that had ended by that clock, the present one too. A refund step kept waiting for a block that was fresh by it.

**Fix.** In both libraries, a plain refund puts its clock back to a node's, which is safe because any window may be signed for.
A refund step needs a fresh read, so it ends as `unknown` and names the clock, once every node finds that clock fast. [It is now paid](refund-a-fast-clock-or-two-steps.md).

**Tests.** `TestOnAFastClockARefundIsPaid`, and "a refund is paid on a clock that is over a window fast" in the SDK.

**Cost.** A node that lies about the time can make an old refund prove the expiry of each past window. With a node down, a refund step on a fast clock still waits for its timeout.
