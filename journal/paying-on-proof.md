# Paying on proof

**The problem.** The libraries took the first final status that any node gave. In the audit one node of four said
`expired` early, the payer signed again as the guide told it to, and an invoice of 1,000 cost 4,000 (M1).

**A majority of nodes would not do.** A merchant's nodes are few, and may be one provider's. So a verdict needs a
receipt, and the status is read from the receipt alone. With neither a network file nor `TrustNodes` a client refuses
to sign: a default that falls back on trust is the defect again.

**What proof adds.** The receipt comes in the answer that ends the wait, so there is no further call. On a devnet of two
validators, on three shared cores, a proving client returned after a trusting one by 2.1 ms at the median and 3.5 ms
at most in Go (15 payments, `BenchmarkWhatProofAddsToAPayment`). In TypeScript it was 50 to 61 ms, in the 7 payments of
16 in which the check did not hold up the trusting client too. A larger set costs more; that was not measured here.

**Whom to ask.** A long poll to a frozen node looks just like one to a healthy node.

| Option | A frozen node costs | Calls for a payment |
|---|---|---|
| One node after another, as before | 13 s each | 1 |
| All nodes, always | Nothing | As many as there are nodes |
| **The last winner, and all the others after 1.5 s or a failure** | 1.75 s however many there are, with the wait for statuses | 2, and 2 more for each other node if finality takes over 1.5 s |

The first call asks for no wait. That tells a node which has taken the transfer from a silent one, so an empty wallet
can be reported at once. It is reported as `unknown`, since the transfer applies if money arrives. The calls that lose
get a second to finish, because cancelling one closes its connection.

**The fee is the lowest that any node suggests.** With the median, liars could raise it. With the lowest they can only
make a payment slow, and the limit bounds what they can do when no honest node answers.

**A refund that pays once.** The ledger refuses an id twice, but the id covers the expiry, which is at most an hour off.

| Option | Fails when |
|---|---|
| Save the signed refund | Two desks, or a restored backup, do not share the file |
| Search the feed for its reference | A node omits it, or two callers search at once |
| **One transfer for each ten minutes of the chain's time, signed only after reading all the blocks before** | Never pays twice; but it reads the chain since the payment, and needs that history |

The windows follow the times of finalized blocks, so no caller's clock bears on safety.
