# `SettleAll` delivered no transfer of a payroll on an ordinary uplink

**How it showed.** Found by the tester of the clients, on real processes. Of 4,000 transfers on 1 Mbit/s, which need 13 s, none reached a node in 90 s. The SDK did the same.
The tester of the fixes to the clients found what the first fix left, on real processes. With 4 Mbit/s down and four nodes, 467 of 8,000 transfers were still unknown after 420 s, and Go said of each honest node that its stream was not that of the batch.

**Cause.** Sixteen batches were uploaded at once, and after 1.5 s to every other node too. All missed the node's 10 s for a body, and were sent again unchanged.
Go took the half line at the end of a stream that it had cut for a false event, and so gave the node no more time.

**Fix.** Each node has a window: how many transfers may be in calls that it has not begun to answer. It starts at 500, and grows by each call that is answered within 2.5 s.
After a call of over 5 s it is half of that call, or a quarter if the call failed, and at least 8. What no node has been sent goes first.
A node whose call timed out has twice the time for the next, up to a minute, and so it has for a single payment.

A node is not called silent while a batch waits for its window, and has 16 ms more for each transfer that it is being sent. Otherwise a liar's refusal would end a payroll that was still on its way to the honest nodes.
A stream that is cut inside an event has timed out like any other.

**Test.** `TestAPayrollIsDeliveredOnASlowLine`, `TestALiarsRefusalEndsNoBatchThatWaitsForTheUplink`, `TestAPaymentThatTimedOutIsGivenMoreTime`, and the SDK's `line.test.ts`.
`TestAStreamThatIsCutInsideAnEventHasTimedOutAndIsNoLie` failed with the first fix.

**Cost.** It takes five round trips to have 8,000 transfers under way, where it took one. On a slow line a transfer may still be sent once to each node.
A node that freezes just after giving its status delays a refusal by 10 s for a whole batch, where it took 2 s. One that gives its status and hangs on every batch delays refusals for as long as they wait for its window.
It could do that before by taking them. Neither delays a payment that another node takes. Separate calls of `SettleAll` have separate windows.
Only uploads have a window. On a slow downlink the streams of receipts are cut, and the open transfers are sent again, to every node. The guide no longer promises once for each: `TestKnownIssueOnASlowDownlinkAPayrollIsSentToEachNodeManyTimes`.

**Tried against it.** The tester's script, in which every transfer of every case became final. On 1 Mbit/s 4,000 took 15 s with one node, and 32 to 57 s with four. On 50 Mbit/s 8,000 took 8 s, as before.
On a fake clock: a line of 100 kbit/s, a dripper that is asked first, and a liar that refuses all.
The script with 4 Mbit/s down, after the second fix: at 330 s 661 of 8,000 were unknown, where 2,643 had been, and half as much was uploaded. The errors said that the calls had timed out.

**Tried for the downlink, and dropped.** Renewing a stream's time at each event. In the SDK, on a fake clock with 250 kbit/s and four nodes, 500 transfers were then sent 3,145 times in 192 s, against 3,796 in 157 s.
Four streams each get less than the node's own 256 kB in 30 s, so the node cuts them instead. Holding the other nodes back while outcomes flow would end that, but lets one that drips true receipts slow a whole payroll.
