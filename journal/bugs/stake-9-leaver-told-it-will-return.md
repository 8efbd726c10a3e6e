# A suspended validator that had left was told that it would return

**How it showed.** Its fault was `OFFLINE`, with the advice to keep its node running, and not `EXITING`.

**Cause.** `Suspended` stays set after an exit, and was looked at first.

**Fix.** The stage comes first, in the fault and in `validator status`.

**Test.** `TestAKeyIsReportedForItsWorstFault`.

**Cost.** None.

**Tried against it.** Nothing yet.
