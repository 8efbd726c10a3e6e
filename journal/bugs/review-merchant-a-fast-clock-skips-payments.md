# With a clock that was hours ahead, a feed from `now` lost new payments

**How it showed.** Found by a reviewer of the fix. No node lied, the clock was three hours ahead, and no error was given.
A node came back from a snapshot, and both libraries passed over the 29 blocks that it lacked, where they should have said that history is missing.
A webhooks process was off for two hours, during which its clock was put right, and it skipped blocks as it caught up. One that was restarted before any node had answered began at the newest block.
And with any clock, a machine that slept before its first answer took the moment of waking for `now`.

**Cause.** Only one of the three ways to pass over blocks dated the feed's start by the chain. That one measured the time since by the clock that had been put back, or by one that stops in sleep.

**Fix.** All three use `DateByChain`, and the longer of the two measures. The webhooks process saves the start by the chain's clock as soon as any block is proved, and forgets it if it cannot.
It also forgets a start that lies in the future, and then passes over nothing.

**Test.** `TestAClockThatIsHoursAheadHidesNoGapInAFeed` and its twin in the SDK, and `TestAClockThatWasHoursAheadLosesNoPaymentAcrossARestart`. All failed before the fix.
So did the SDK's two tests of a machine that sleeps. Go has none, since its fake clock cannot part the two measures.

**Cost.** A clock that is put forward while a feed waits for its first answer makes `now` earlier by as much. If that is before the nodes' history, the feed waits and warns.
Until it has read up to its start, each run of `webhooks` may be held up once, for 10 s at most. One that has forgotten its start reads all that its nodes hold, or says that history is missing.
A restart with a clock that is behind the first run's start has that effect too.
A liar that alone answers the first run can date its start too early, and hold the next run up, with warnings: `TestKnownIssueALiarHoldsUpWebhooksThatHeardNoOtherNodeBeforeARestart`. That is new, and skips nothing.

**Tried against it.** A liar that says it lacks every block, beside an honest node. One case is left: a first run that sees no final block has only its own clock to save, and if that is put back by over an hour,
a next run that begins after the saved time finds just what a later start with a right clock would have left. `TestKnownIssueAClockThatIsPutBackBeforeAnyBlockWasProvedMovesNow`
