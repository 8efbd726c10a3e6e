# A node's old time refused a refund that was paid

**Found by.** A model that tested the clients.

**How it showed.** The repeat of a till's refund exited with 20, on proofs from before its grant was opened.

**Cause.** The clock was put back because what has been refunded only grows. Grants came later, and do not.

**Fix.** A block that is read by a clock put back can be tried on, and refuses nothing.

**Test.** `TestOnlyAFreshBlockSaysNotRefundedOrNotAllowed`, and the SDK's "a node's old time does not show that a grant is not open".
