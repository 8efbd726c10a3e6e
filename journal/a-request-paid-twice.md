# A request's payments, the shop's height, and a client's own writes

**A request that is paid twice.** A till that restarted got the newest payment, and a wallet could not tell that a request was paid.
A whole search would prove the answer, but waits 2.5 s for a fresh block, which is ten times a payment. So `PaymentsOf` asks every node's index, proves what they list, and waits 250 ms for the rest once one has answered.
An empty list is therefore no proof, and "first" is the first that some node showed in time. A wait for a request pays one more round trip for this, and 250 ms beside a frozen node.

**The shop** dated an order by its clock and a node's word, so a fast clock and a liar together hid a payment. It now records a proved height, or the deposit block's, and both dates are gone.
Its fallback for pruned nodes was a second search by its own clock. That is now `paymentsOf`, which also serves orders that were saved with no height.
The known issue's test now requires the fix, and the two tests of "no date" and "too early a date" play "no height" and "too low a height".
"A shop whose clock is fast dates its orders by the chain" now requires that an order has no date, and no height that a node only claims.

**Own writes.** A client sends the height of its last proved outcome as `min_height`. It does not with a feed's cursor, which a node that is behind can still serve.
A node of 70e3f0b2 refuses the parameter, and is asked without it for a minute. The client then checks a balance's height itself, and passes over a node that is behind.
The liars of the SDK's devnet tests knew a proof's path by its end, and so missed a call with parameters. They now look anywhere in it.
