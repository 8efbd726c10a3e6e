# A repeated refund failed because no node proved its payment

**Who found it.** A model that tested the clients.

**How it showed.** While its node restarted, a repeat of `refund` exited 1, and the SDK threw. A node that named another height had the same effect.

**Cause.** The libraries did not tell a payment that no node proves from one that is proved to be no sale.

**Fix.** Only a finalized block that holds the transfer gives a verdict. Anything else is unknown, so the command no longer guesses from a node's status.

**Test.** `TestARefundFailsOnlyIfItsPaymentIsProvedToBeNoSale`, and its twin in `refund.test.ts`.

**Cost.** A mistyped id exits 3, as it does for `find`. The answer comes at once, or that slip would wait for an hour.
