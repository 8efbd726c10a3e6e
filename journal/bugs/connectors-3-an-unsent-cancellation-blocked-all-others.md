# One unsent cancellation blocked every later one, and an empty wallet had no way to cancel

**Found by** a model that tested the connectors (connectors-3), and one that tested the wallet (wallet-3, wallet-8).

**How it showed.** Once the nodes had pruned its day, the page said "Sending…" at each visit, and the shop went on billing. An empty wallet showed a dead button and no amount. A second rescue showed the first one's receipt.

**Cause.** A name got no new transfer until its last had a receipt, though a second revocation, return or rescue can do no harm.

**Fix.** Those proposals are `harmlessTwice`, and only a transfer that may yet apply stands in their way. A payment whose outcome is forgotten says so, and is signed anew on the payer's word. A wallet that lacks money names the amount, and the command by which another account pays the fee. A rescue names the holds and subscriptions that stay behind.

**Test.** "a cancellation that failed says so…", "a saved payment that can never be settled…", "the total that is shown is enough…" and the spare key's test, in wallet.test.ts.
