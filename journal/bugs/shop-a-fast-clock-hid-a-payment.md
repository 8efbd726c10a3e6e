# The shop called a paid order unpaid, if its clock was fast when the order was opened

**Who found it.** A model that tested the clients.

**How it showed.** The clock was two hours fast, an order was opened and paid, and the clock was put right. With no webhook, `POST /checks` said `open`.

**Cause.** The search began an hour before the order's date, which came from that clock.

**Fix.** An order is dated no later than the newest block that a node has named. With none it has no date, and the search begins at the first block.

**Test.** "a shop whose clock is fast dates its orders by the chain".

**Cost.** Opening an order can wait 2 s for a node. The block's date is that node's word, so a liar and a clock that is over an hour fast can still do this together.
A proved date was not used, since there is none before the handoff, or with a network file that has no validators.
"known issue: a fast clock and a lying node make the shop miss a payment" shows it.

**What the fix broke.** A model that tested it opened an order while the shop's one node restarted. The order had no date, so on a pruned node every check was 503, though it was paid.
A node that named too early a date did the same. An order now has the shop's own date too. If the search from the chain's date fails, the shop searches from its own, and answers `paid` or 503, never `open`.
So such an order that is unpaid stays at 503 until an archive is named, and a check that fails can take twice as long.
The tests are "the shop finds on pruned nodes the payment of an order with no date" and its twin for too early a date.
