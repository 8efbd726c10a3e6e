# `node backup` could wait for ever, or keep an engine from starting

**How it showed.** Seen or suspected by the tester of the operator's tools, and then shown on real processes. With the engine paused, the command was still waiting after 50 s.
While a stopped engine's backup went to a slow pipe, the engine would not start, and blamed "another engine process". And while that pipe was not read, SIGTERM did not end the command.

**Cause.** The call for a checkpoint had no limit. A stopped engine's lock was held until the last byte was out. The program catches signals, and a write to a pipe does not hear of them.

**Fix.** While it waits, the command makes a trivial call each second, and gives up if one has no answer for 30 s. So a checkpoint that is only slow is still waited for.
Of a stopped engine it opens the tables, reads the few files that can change, and lets the lock go. A backup to standard output returns as soon as it is interrupted.

**Test.** `TestABackupWaitsForASlowCheckpointButNotForAPausedEngine` and `TestAStoppedEngineCanStartWhileItsBackupIsRead` in `backup`, and `TestAnInterruptEndsABackupWhosePipeIsNotRead` in `cli`.

**Cost.** A stopped engine's logs are held in memory, and all its tables are open at once. If the system does not allow so many, the lock is kept as before. A start in the moment that the opening takes is still refused.

**Tried against it.** The three cases again, on real processes. The backup beside which an engine had started was restored, and served.
