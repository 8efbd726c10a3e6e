# Bids that are never paid keep the least fee out (open)

**How it showed.** A payer replaced a mempool of 4,096 every four blocks, with bids that the proposer refused. The least fee was turned away before each of 20 blocks, none of which held a bid. The suggested fee got in.
A refund can pay only the least fee, so it waits for as long as that lasts.

**Cause.** A bid loses its place only when four blocks have had room for it. Until then, no node can tell it from a real burst.

**Fix.** None yet. For refunds, the fee must cease to be what makes one unique: the ledger could refuse a second transfer with one payer, reference and expiry, and a refund could then pay the suggested fee.
That is a new rule of the ledger, with a new index. For the least fee in general, a newcomer could displace any bid while recent blocks have room, but then a payer could
displace real transfers for nothing, which is worse.

**Test.** `TestKnownIssueBidsThatAreRenewedKeepTheLeastFeeOutOfEmptyBlocks`, which is expected to fail.

**Cost.** None.

**Tried against it.** No fix was tried. The test has two mempools and no network. At the default size the flood is 200,000 transfers in 8 s, at each node that it is to shut, and less at a strained one.
