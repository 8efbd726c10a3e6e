# The SDK called rows paid that were an earlier payroll's, and Go asked about each in turn

**Who found it.** A model that tested the clients.

**How it showed.** 24 payrolls of the same 500 rows, with references and a start, ran one after another in new processes. The SDK called 12,000 `finalized`, and 11,719 were paid.
In Go, 40 such rows took 60 s beside a node that gave only its status.

**Cause.** Such rows [have few ids](sign-equal-orders-in-separate-processes.md). The SDK's `payAll` did not ask the nodes whether one had been sent. Go's asked for each row before it signed the next, and waited 1.5 s each time.

**What failed.** The first fix asked for a batch's ids together, 32 at a time, and dropped a node once a call had taken 1.5 s. It took whatever was left for new. A model that tested that fix found four faults:

- A pause of 2 s at the only node, or its limit on calls, left the rest of a batch unchecked. Of 500 rows called `finalized`, 490 to 498 were paid.
- A near node's `syncing` counted as an answer, so a sound node 400 ms away was never asked.
- The SDK saved unchecked transfers if it was aborted as it asked.
- At a node 200 ms away the SDK signed 120 rows a second, and 2,500 of 8,000 expired.

**Fix.** Both ask every node for a batch's ids, 125 at a time, and sign again those that a node shows. Only a status or `unknown_transfer` is an answer. Until each id has one, every node is asked again.
After a minute with no new answer, or on an abort, the call fails and saves nothing of that batch. Once each id has an answer, a node is dropped if it has failed, been busy or silent for 1.5 s, or had 4.5 s.
Nothing is asked about a transfer whose expiry came from our own clock.

All four cases then paid every row, and the 8,000 took 23 s, against 15 s with no asking.

A model that tested the second fix found two faults in it:

- It asked nothing about a row that had expired. Each of a row's eight attempts could then meet an earlier run's id: up to 56 of 500 unpaid rows were called `finalized`. Such rows are now asked about like any others.
- With every node syncing, `pay` exited 1 after a minute, whatever its `--timeout`. That now bounds signing and sending together, though signing gets at least 5 s, and sending 5 s or the whole timeout if that is less. It exits 3.
  In the libraries a context's deadline, or a longer `timeoutMs`, replaces the minute.

The first tester also found that `--start 90m` and `--deadline 3h` were dated by a slow clock if the near node was syncing and the sound one far. `Client.Now` now waits for the far nodes in that case.

**Test.** `TestALaterPayrollSignsNoTransferThatWasSentBeforeAndIsNotHeldUp`, `TestNoRefusalOrSilenceIsTakenForATransferNotHavingBeenSent`, `TestOnlyRowsThatMayHaveBeenSentNeedANodesAnswer` and `TestNowWaitsForAFarNodeIfTheNearOneIsSyncing`.
The SDK's are "a payroll signs no transfer that an earlier process has sent, and a stuck node costs it little" and the three after it.
`TestTheNodesAreAskedWhetherATransferWasSentUntilTheCallersDeadline` and `TestTheTimeoutBoundsTheWaitToLearnWhetherARequestWasPaid` show the limits on time.

**Cost.** Each such row is one call to every node, so a node's limit of 2,000 calls a second paces such a payroll. A stuck node costs 1.5 s a batch.
If every node is syncing for all of that time, such an order fails unsent, where it used to wait to be sent.
So does the rerun of a payroll that was saved and paid, which used to get its outcomes at once. A `save` cannot be read without being offered transfers to keep, so they must be checked first.
A row that has expired costs a call to every node for each of its eight attempts. The 8,000 rows at 200 ms were all paid in time: in 21 s, or 36 s on a busy machine, against 5 to 7 s before any asking. Rows that do expire slow those behind them.

**What is left.** If one node wrongly says that it does not know a transfer, and the only one that holds it is too slow, the row goes unchecked: `TestKnownIssueAPayrollMayShareATransferThatOnlyASlowNodeHolds`.
To wait for every node would let one that is stuck stop all such payments.

An honest node can give that wrong answer. The second tester cut the payer's only node off from its peers for 6 s, and finalized 12 equal runs through another in the first 3 s.
Until its lease lapsed the node said `unknown_transfer`, so all 300 rows were called `finalized` and 295 to 299 were paid. With both nodes named, all were paid.
No fix was tried. The node could be made to pass a fresh read first, or a row could be flagged if its block was finalized before it was signed.

By reading, a node that has just pruned a block answers `finalized` without the transfer's fields, and that too counts as not sent. To count it as sent would let a liar keep a payer signing for ever.

A model that tested the last mend found no false verdict. It found one more cost: if each call takes 2.6 s, `pay --request --timeout 5s` never gets as far as sending. The message now advises a longer timeout.
