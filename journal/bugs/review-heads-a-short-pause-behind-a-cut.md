# After a short pause behind a cut, a node serves its old head (open)

**How it showed.** Found by the tester of the fixes to heads, on real processes, in 7 of 7 episodes. A node was cut off, and 6 to 9 s later paused for 1 to 4.2 s. On waking it served, for up to 5.5 s,
a head that the others had passed. That breaks P11 as it is worded. Pauses of 4.8 to 9 s showed nothing.

**Cause.** A process notices a pause only by the time between two of its own steps. The core takes 4 s for one, and the engine 5.

**Fix.** None, and none can end it. A process that is stopped for a moment reads the same clocks as one that waits for a processor, so some pause must pass unnoticed.
The head is no older than it would be with no pause at all, which is 16 s at most. Lower bounds were weighed, and not built: each false alarm stops a busy node from serving, for 14 s while blocks are mined.

**Test.** `TestKnownIssueAnEngineThatWasPausedBrieflyServesItsOldHead`, with `TestAnEngineThatWasPausedCountsAsANewRun` as its control.

**Cost.** None.

**Tried against it.** Nothing more.
