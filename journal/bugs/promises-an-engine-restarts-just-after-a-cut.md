# An engine that restarts just after a cut serves its old head (open)

**How it showed.** From outside, in `chaos` with seed 696256745: a node was cut off, and 10 s later its engine alone was restarted. For half a second it served a head that the others had passed 8.5 s before. That breaks P11 and P14. Its finalized block was right.

**Cause.** By reading: the consensus process goes on leasing its head for 8 slots after the last notarization. A new run of the engine gets a lease of its own, but nothing asks that a quorum has been heard since that run began.

**Fix.** None yet. The core could treat a new run as it treats a pause. Each restart of an engine would then wait for the next notarization.

**Test.** `TestKnownIssueAnEngineThatRestartsJustAfterACutServesItsOldHead`, on whole nodes in virtual time, in the step `slow`. It showed the bug in 20 runs of 20. In its control both processes restart, and no old head was served in 20.

**Cost.** None.

**Tried against it.** No fix was tried.
