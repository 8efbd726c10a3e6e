# One pruned receipt kept the example shop from shipping anything

**How it showed.** Suspected by the tester of the clients, and then shown with the real shop and a stand-in node. A shop that is down for longer than its nodes' history hears of a payment whose receipt none has. It answered 503, and an account's webhooks wait for ever behind one that fails.

**Cause.** The shop dealt with an event only while its delivery was open.

**Fix.** An event that it cannot deal with in 10 s is saved in `postponed/`, and answered. The shop tries those again every 5 s, and after a restart. That order ships once an archive is named, and never without a receipt.

**Test.** "an order with a pruned receipt holds up no other, and ships later", in the SDK's `shop.test.ts`.

**Cost.** Orders can ship out of turn. Whoever has stolen the webhook secret can leave events there that are tried for ever.

**Tried against it.** A kill while an order was postponed, and the test of a stolen secret.
The tester of this fix crashed the shop by using up its file descriptors, since listing the postponed orders could throw. It now tries again, and `shop.test.ts` has that case.
