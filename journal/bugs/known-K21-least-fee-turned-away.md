# Bids that are never paid keep a refund out

**How it showed.** A payer replaced a mempool of 4,096 every four blocks, with bids that the proposer refused. The least fee was turned away before each of 20 blocks, none of which held a bid. The suggested fee got in.
A refund could pay only the least fee, so it waited for as long as that lasted.

**Cause.** A refund is paid once because every caller signs the same bytes, and the fee is among them. The genesis's was the only fee on which all could agree.

**Fix.** Callers now agree on the fee as they do on the expiry: from the finalized blocks, all of which they read anyway. A refund that has waited for a minute while a node suggests more sends a *raise*,
a payment of 1 from the merchant to itself at that fee, with the refund's reference. Each window's refund pays the highest fee of a raise in an earlier window. So there is still one transfer for each window.
A raise that is sent twice costs only its fee. The ledger is unchanged, and the fix holds as well against a flood that really pays.

The mempool judged each bid by its own age, which a renewal resets. It now also judges the crowd. If four blocks in a row had room and yet left a crowd waiting, it is *clogged*: places change hands
in rotation, whatever the fees, and light payers are not paced. A block with a price, an outage or lagging finality ends that. The first four blocks of a flood still look like a real burst.

**Test.** `TestARefundOutbidsAFloodAndIsStillPaidOnce` and `TestOnlyItsPayerCanRaiseARefundsFee`; `test/refund.test.ts` in the SDK.
`TestBidsThatAreRenewedCannotKeepTheSuggestedFeeOutOrMakeItHigh` plays the first flood, and shows that a fee of 4 is in each next block.
`TestBidsThatAreRenewedCannotKeepTheLeastFeeOutOfEmptyBlocks`, `TestInACloggedPoolANewcomerOutlastsAllThatWereThere` and `TestARealBacklogEndsAClog` are the mempool's.

**Cost.** Under a flood a refund takes up to some eleven minutes, and the merchant's feed has one more entry. The raise goes by the highest suggestion, so that a liar cannot hold the refund back.
A liar can therefore make a refund that has waited a minute pay 100 times the least fee, and each caller's raise as much.
In a clogged mempool a high fee does not keep a place. A real transfer loses its own once half as many newcomers have come as the mempool holds, or sooner if it came before the clog. Its node has passed it on by then.

**Tried against it.** Six callers over two hours, a node that hides the flood, a flood that rises, one that ends after the raise, a raise that misses its window, and false raises from the customer.
With either the window's rule or the check of a raise's payer taken out, the Go tests fail; without the first, two refunds are paid.
It was also run on a devnet, behind a proxy that turned fees under 4 away. The command and the SDK each read the other's raise, and all callers named one refund for each of three payments.
A second reader found no way to a second refund by reading both libraries, and had [a liar collect raise after raise](review-merchant-a-liar-has-many-raises-signed.md).

A second reader found the mempool's half unmended, and built the rotation. It was tried on two mempools in one process, and not on real nodes: floods that are renewed every four blocks, for every block, and at a strained node.
A payer who lets the crowd fall below half at one block in four starts the count again. Newcomers find room in those gaps, as [security.md](../../docs/limits.md) says.

A third reader played whole nodes in virtual time, with the rotation and without. With mempools of 600, floods of 400 a second before and after the handoff, and a cut or a stall, none was ever clogged, and every promise held.
With every builder altered to stop at 100 transfers, mempools of 1,000 were clogged. Every promise still held. But 300 transfers at ten times the least fee lost a place 52 times on four nodes, against never without the rotation, and traffic rose by a quarter.
Virtual time strains no node, so the lifted pace was not played. [A newcomer could lose its place at once](review-mempool-a-clog-displaces-a-newcomer.md), which is mended.

A flood that paid for 512 transfers in one block of four still kept the least fee out of all 20 blocks. That passed for a slow builder's full block, and began the count again.
Now a builder that runs out of room or time says so at the end of its header's `Signal`, and a block of under 8,192 has no price without that. And a block with a price takes only one off the count.
So a payer must fill about every second block, which is a real backlog. `TestAFewPaidTransfersDoNotKeepTheLeastFeeOutOfNearlyEmptyBlocks` plays that flood, and one with 512 in every block.
In `TestOneFullBlockInFourDoesNotKeepTheLeastFeeOutOfTheOthers` a proposer lies, and the least fee is turned away only just after its blocks. Both fail without the fix. No encoding or rule of validity changes.
The cost, by arithmetic: in a real backlog, proposers with a third of the stake who make empty blocks have mempools clogged after 3 blocks in 100, where it was 1. This was not played on whole nodes.
