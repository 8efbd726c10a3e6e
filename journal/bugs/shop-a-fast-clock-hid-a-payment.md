# The shop called a paid order unpaid, if its clock was fast when the order was opened

**Who found it.** A model that tested the clients.

**How it showed.** The clock was two hours fast, an order was opened and paid, and the clock was put right. With no webhook, `POST /checks` said `open`.

**Cause.** The search began an hour before the order's date, which came from that clock.

**Fix.** An order is dated no later than the newest block that a node has named. With none it has no date, and the search begins at the first block.

**Test.** "a shop whose clock is fast dates its orders by the chain".

**Cost.** Opening an order can wait 2 s for a node. The block's date is that node's word, so a liar and a clock that is over an hour fast can still do this together.
A proved date was not used, since there is none before the handoff, or with a network file that has no validators.
