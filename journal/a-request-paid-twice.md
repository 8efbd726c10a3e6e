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

## One node's "no"

That first answer let a second browser pay again, if the quickest node hid the payment or had pruned it. `pay` went further, and paid if no node answered at all.

| Way to a "no" | Cost | Verdict |
|---|---|---|
| Always a whole search | 2.5 s, twice in the wallet, and every block since the request's date | Misses the wallet's 1.5 s |
| Have the ledger refuse the repeat, by a refund's mark or a grant's row in the same bundle | A row for ever, and every sale becomes a bundle, which older tills do not count | Not built |
| Count the wallet's own entries | A bundle for each new wallet, and says nothing of another payer | Not built |
| A majority of the nodes | One round trip | The honest node may be the one that is down |
| **Every node, and a search if one is missing** | One round trip when all is well. The search's wait runs from the call, beside the 1.5 s that a slow node is given | Built |

A node's empty list counts only if its history goes back to the request's date. So an undated request cannot be answered once the nodes have pruned anything. The tools now date every request whose reference they draw, and the example shop dates its own by its proved block.
One with the merchant's own reference and no lifetime stays undated, since making it again must still find its payment. For that, and for an old invoice, the payer can give their word: `--unpaid`, or a box in the wallet.
The first version dated a request by the till's clock if no block was proved. A model that tested it set that clock three hours fast, as a wrong time zone does, and the till never saw its payment. Such a request is now undated, unless it has a lifetime.

Before the handoff nothing is final, so `pay` goes on. A liar can claim that only while every honest node is away, and not to a client whose checkpoint has proved the handoff of a genesis that names its version.

A model that tested this found two ways to the same claim with no liar. A node that was off across the handoff says `work` until it has caught up, and then takes the transfer. And a payer who could prove nothing was left for signing to refuse, which it does only if every node says `staked`.
So the claim now needs a node that is not syncing, and none that says `staked`, and `pay` refuses by itself. The price is that before the handoff a liar can make `pay` ask for `--unpaid`.

The wallet's client accepts blocks of 30 s for its display, which would have hidden a recent payment from the search, so `paymentsOf` ignores that age.
With one untrusted node and a clock that is over 7 s fast no block is fresh, and `pay` names the clock. Going by the node's time, as a refund does, would have let it prove "no" at an old block.

**Consent.** `pay --request` paid splits and opened holds with a line in its log. Both now need `--accept`. No release could read such a request, so no script breaks.
