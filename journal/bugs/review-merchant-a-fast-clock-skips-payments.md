# With a clock that was hours ahead, a feed from `now` lost new payments

**How it showed.** Found by a reviewer of the fix. No node lied, the clock was three hours ahead, and no error was given.
A node came back from a snapshot, and both libraries passed over the 29 blocks that it lacked, where they should have said that history is missing.
A webhooks process was off for two hours, during which its clock was put right, and it skipped blocks as it caught up. One that was restarted before any node had answered began at the newest block.
And with any clock, a machine that slept before its first answer took the moment of waking for `now`.
The fix made another bug worse, found by the tester of the fixes to the clients, on real processes. A new merchant's `webhooks --from now` was refused for an old checkpoint. With a new one it read the whole chain, since the refused run had saved the word `now`.

**Cause.** Only one of the three ways to pass over blocks dated the feed's start by the chain. That one measured the time since by the clock that had been put back, or by one that stops in sleep.

**Fix.** A feed dates its start by the chain, and by the longer of the two measures. The webhooks process saves no time at all, so a restart passes over nothing: it goes on from its cursor, or from the beginning if no node had answered.
A first fix saved the start by the chain's clock. But a run that had seen no final block had only its own clock to save, and the next could not tell that it had been put back.
A first run that is refused within 5 s has not begun, and removes its cursor file. One that is stopped, or refused later, keeps it, since its address may have been given out.

**Test.** `TestAClockThatIsHoursAheadHidesNoGapInAFeed` and its twin in the SDK, and `TestAClockThatWasHoursAheadLosesNoPaymentAcrossARestart`, `TestAClockThatIsPutBackBeforeAnyBlockWasProvedLosesNoPayment` and `TestARestartPassesOverNoBlock`. All failed before the fix.
So did the SDK's two tests of a machine that sleeps. Go has none, since its fake clock cannot part the two measures.
`TestAFirstRunThatIsRefusedAtOnceHasNotBegun` failed without that rule.

**Cost.** A clock that is put forward while a feed waits for its first answer makes `now` earlier by as much. If that is before the nodes' history, the feed waits and warns.
`webhooks` that is restarted before any node has answered reads the whole chain, and tells of older payments too. If the nodes have pruned the beginning it stops, and says what to do.
It also stops if it was begun before the handoff, has been restarted, and every node has pruned mined blocks that it has not read. The cursor file no longer has `now_ms`.
A merchant who gives out the address although the first run was refused at once does not hear of payments from before the run that begins.

**Tried against it.** The tests, which have a fake feed: a clock three hours ahead that is put right or not, with a first run that is answered or not, and a next run before or after the time that the fast clock showed.
The new merchant's steps again, on real processes: the second run began at the newest block.
