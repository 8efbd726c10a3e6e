# The SDK called rows paid that were an earlier payroll's, and Go asked about each in turn

**Who found it.** A model that tested the clients.

**How it showed.** 24 payrolls of the same 500 rows, with references and a start, ran one after another in new processes. The SDK called 12,000 `finalized`, and 11,719 were paid.
In Go, 40 such rows took 60 s beside a node that gave only its status.

**Cause.** Such rows [have few ids](sign-equal-orders-in-separate-processes.md). The SDK's `payAll` did not ask the nodes whether one had been sent. Go's asked for each row before it signed the next, and waited 1.5 s each time.

**Fix.** Both ask for a batch's ids together, 32 at a time of each node, and sign again those that a node shows. A node is dropped once a call has taken 1.5 s. Once one has answered for all, the batch's wait ends at 4.5 s.

**Test.** `TestALaterPayrollSignsNoTransferThatWasSentBeforeAndIsNotHeldUp`, and the SDK's "a payroll signs no transfer that an earlier process has sent, and a stuck node costs it little".

**Cost.** Each such row is one call to every node, so a node's limit of 2,000 calls a second paces such a payroll. A stuck node costs 1.5 s a batch.
If the only node that holds the earlier rows is over about 280 ms away, and another is quicker, the last rows of a full batch go unchecked.
