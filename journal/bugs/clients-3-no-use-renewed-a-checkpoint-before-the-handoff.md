# Two weeks after the beacon genesis, a merchant who paid daily could no longer pay

**How it showed.** Found by the tester of the clients, on real processes, with a checkpoint that lasts 120 s. The handoff had not come. `pay` and the SDK were run every 15 s, and then refused: "the checkpoint is too old to trust".
The tester of the fixes to the clients found what the first fix left, on real processes. The validators left before the handoff, and a signed file said so. Merchants with that file were locked out all the same, and no node had a new checkpoint to give.

**Cause.** Only a checked finalization moved the checkpoint, and there is none before the handoff. Only feeds followed the eras.
Once the validators have left, no era closes either.

**Fix.** Signing, sending, a proved balance, a look-up and a search first ask every node for the eras, if the checkpoint is six hours old, or a quarter of its lifetime. They go on as soon as it is recent.
With a file that says `deserted`, an old checkpoint counts as no validators do. The client signs until every node that answers is past the handoff, and proves nothing.

**Test.** `TestEveryUseRenewsTheCheckpointBeforeTheHandoff` and its twin in the SDK, which failed before the fix.
`TestAnOldCheckpointStopsNoMinedPaymentOnceTheValidatorsHaveLeft` and its twin failed with the first fix.

**Cost.** Two more calls to each node, for a client that has been idle for six hours. If no node has anything recent, as in a long stall, a frozen one holds a call up for 5 s, at most once in 30 s for each client.
Merchants need the `deserted` file. One who keeps it after the validators have returned and handed off can be led by a lying node to sign a payment whose outcome stays unknown until a new checkpoint is taken. A feed in that state warns and waits.

**Tried against it.** The tester's script again. A liar that is quick to say that no era has closed, beside a frozen node and a slow honest one.
The script in which the validators leave, after the second fix: `pay`, `balance` and the SDK went on past the checkpoint's life.
