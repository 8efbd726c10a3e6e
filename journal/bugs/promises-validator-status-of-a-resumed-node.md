# `validator status` on a node that had just been resumed called a validator `active` that had left

**How it showed.** Found by the tester of the fixes to era proofs, on real processes. A node was frozen for 12 s while a validator exited, and asked as it woke. Nothing said that the answer was old.

**Cause.** [The command refuses](promises-validator-status-after-the-handoff.md) only until the node has caught up once, since it is needed in a stall.

**Fix.** It first asks whether the engine serves its head. If not, `status` and `list` mark each answer `SYNCING`, with the slot that it is as of, and their JSON has `syncing`.

**Test.** `TestAStageThatASyncingNodeGivesIsMarkedAsSuch` in `operator`.

**Cost.** One more call, which waits 20 s for an engine that hangs. A node that catches up while the command runs is marked though its answer is fresh. The exit code is still 0.

**Tried against it.** The tester's script, on real processes.
