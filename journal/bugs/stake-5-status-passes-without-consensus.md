# status exited 0 on a validator whose consensus process could not start

**How it showed.** Before the handoff, the consensus process failed at every start, and `status` exited 0 in 20 of 20 tries.

**Cause.** It needed a report that was old and counted keys. A new engine has no report, and a process that fails at each start sends a new one each time.

**Fix.** It exits 2 if the home or the report has keys, and the consensus process is absent, down or still starting.

**Test.** `TestStatusFailsUntilAValidatorsConsensusProcessHasStarted`.

**Cost.** `status` fails for a moment longer after a start.

**Tried against it.** Nothing yet. With `--node URL` and no report at all, the command cannot know of the keys.
