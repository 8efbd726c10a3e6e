# A higher fee goes first

**Problem.** Blocks took from each payer in turn, whatever the fee. Accounts are free, so a flood from 200,000 of them put
every other payer a dozen blocks back, and nothing that the payer could do would help. `suggested_fee` was the minimum.

**The order.** Options, by argument and not built, except the last:

| | Why not |
|---|---|
| One heap by fee, then age | One payer's backlog delays all who pay the same, which [taking turns](pool-fairness.md) had cured |
| A line of payers for each exact fee | Up to 200,000 lines to keep sorted, and a bid of one unit more wins |
| A line for each of 496 buckets, eight to a doubling | Chosen. Fees below 16 are exact. The lines are an array, and each works as the one line did |

The idea of buckets is from Bitcoin Core's fee estimator. A payer has a lane in each bucket that it uses. A lane takes 16 bytes more than a
payer did; an entry lost 8 by keeping its schedule in tenths of a second, so the dearest transfer is still within 510 bytes.

**The attack that the plain design had.** A builder is given 32,768 candidates. A payer could promise that many high fees, and empty its account
with the first. The builder would pass over the rest, and the block would hold one transfer, for the price of one fee.
This is the latent overdraft of the DETER paper (Li, Wang and Tang, 2021). So a fee counts only if the balance covers the *amounts* of all
the payer's transfers that go first, as well as its fees. Others wait with the minimum, where taking turns makes them harmless.
If another node's block empties the account, the payer goes to the very back until its balance has been read.
`TestAFeeThatWillNotBePaidBuysNothing` has both cases.

**The suggestion** is the least fee above that of the first transfer which four more blocks, as large as the last four, would leave out.
We did not use the age of waiting transfers, because one that can never be included would raise the fee for nothing. In a full mempool
it is at least twice the lowest fee, which is what a place costs. It was later [tied to what blocks take](review-http.md#a-third-round-bids-that-no-proposer-holds).

**Whose suggestion.** It has no proof. The lowest lets one liar hold the fee down, the highest lets one raise it, and the median does both once
liars are a majority, while the libraries promise that one honest node is enough. A fee that is too low costs only time, so the default stays the
lowest. An *urgent* order takes the highest, within the payer's limit. The libraries never sign twice: `fee_too_low` from every node is
still `unknown`. Tests in both languages put a liar on each side.

**Not solved.** A fee cannot be raised after signing, so a payer who guessed low waits for the flood's end or its own expiry. If everyone pays the
suggestion under lasting overload, it climbs by a bucket a second to the payers' limits; we have not run that. Refunds paid the minimum, until they [learned to raise it](bugs/known-K21-least-fee-turned-away.md).
