# The shop called an order from before a relaunch unpaid

**How it showed.** Found by a model that tested payments on real nodes. An order was paid on the old chain, and its webhook had not come. With the new network file, `POST /checks` answered `open`, which means unpaid. With the old one it answered 503.

**Cause.** It searched the new chain, from a height of the old one.

**Fix.** It answers 503 for an open order whose request names another chain, and logs where to look.

**Test.** The SDK's "the shop does not call an order from before a relaunch unpaid".
