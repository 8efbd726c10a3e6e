# On a network over two weeks old, the example shop took payments and never shipped

**How it showed.** Found by the tester of the clients, on real processes. Each paid order was postponed for an old checkpoint, and the command that the shop named changed nothing.

**Cause.** The shop, and its customer, read a checkpoint file of their own that no document named, and not `LARCHMONT_CHECKPOINT`. The shop also opened orders whose payment it could not verify.

**Fix.** Both read `LARCHMONT_CHECKPOINT`. While the checkpoint is of no use the shop opens no order, and logs why. It takes up a new one without a restart.

**Test.** The SDK's "the shop opens no order until LARCHMONT_CHECKPOINT is recent", which failed before the fix.

**Cost.** With an old checkpoint the shop answers 503 to a new order.

**Tried against it.** The tester's script, in which the order now ships.
