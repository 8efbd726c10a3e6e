# A node's old time hid an earlier refund

**Found by.** A model that tested the clients.

**How it showed.** A lying node gave a minute-old status and header. `refund` returned a sale from before version 3 a second time.

**Cause.** The search for an earlier release's refund put its clock back to the nodes'.

**Fix.** It takes [a fresh block](../only-a-fresh-block-says-no.md), by this machine's clock. On a fast clock the outcome is unknown.

**Test.** `TestOnlyAFreshBlockSaysNotRefundedOrNotAllowed`, and the SDK's "a node's old time does not show that an old sale was never refunded".
