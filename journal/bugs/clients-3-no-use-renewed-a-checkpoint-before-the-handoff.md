# Two weeks after the beacon genesis, a merchant who paid daily could no longer pay

**How it showed.** Found by the tester of the clients, on real processes, with a checkpoint that lasts 120 s. The handoff had not come. `pay` and the SDK were run every 15 s, and then refused: "the checkpoint is too old to trust".

**Cause.** Only a checked finalization moved the checkpoint, and there is none before the handoff. Only feeds followed the eras.

**Fix.** Signing, sending, a proved balance, a look-up and a search first ask every node for the eras, if the checkpoint is six hours old, or a quarter of its lifetime. They go on as soon as it is recent.

**Test.** `TestEveryUseRenewsTheCheckpointBeforeTheHandoff` and its twin in the SDK, which failed before the fix.

**Cost.** Two more calls to each node, for a client that has been idle for six hours. If no node has anything recent, as in a long stall, a frozen one holds a call up for 5 s, at most once in 30 s for each client.

**Tried against it.** The tester's script again. A liar that is quick to say that no era has closed, beside a frozen node and a slow honest one.
