# Least deposits that make no validator shut out all others (partly open)

**How it showed.** After 8,192 least deposits with no key in them, a true one of twelve times their sum was declined, ten blocks later. With one fewer it was applied.

**Cause.** The queue had 8,192 places at one price, and nothing leaves it before the handoff. The money comes back only if there is a handoff.

**Fix.** In work blocks the queue has no end, but once 8,192 deposits wait, the least that is applied doubles with each 4,096 places (`ledger.PlacePrice`). The price is never over a 4,096th of the money that waits,
and 2^64 does not pay for place 135,367. If the first set has too few seats, the deposits listed in the genesis have theirs, and then the largest.
The queue is hashed, and sent with a snapshot, in pages. Payloads keep the one price and the 8,192 places. They make room, and there a rising price would shut out the least deposit, which now need only outbid a payer's fees.

A first fix kept to 8,192 places, and doubled the price with each hundred of the second half. A second reader found that it helped only large depositors:
10,296 least deposits' worth shut out 1,448 deposits of just under 64 each, which together were nine times as much.

To let a larger deposit displace the smallest, with a refund in the same block, was not built, because it is unsound. A miner need not know the deposit block, which is named later, and never to one on the old rules.
So it would refund deposits that had already made validators, whose stakes would then be paid out twice. A least deposit in the genesis changes the chain id, and does not help where 8,192 seats are cheap.

**Test.** `TestATenthOfTheMoneyDoesNotShutOutManySmallerValidatorsWhoComeLater`, `TestWhenSeatsAreShortTheListedAndTheLargestDepositsHaveThem`, `TestDepositsThatMakeNoValidatorCannotShutOutALargerOne`,
`TestAWorkBlockDeclinesADepositBelowThePriceOfItsPlace` and `TestNoSupplyFillsTheQueueBeforeTheHandoffAndA4096thOfItGetsAPlace`.
What is left: `TestKnownIssueWhoeverComesFirstShutsOutValidatorsWithUnderA4096thOfItsMoney`. With 8,192 seats, twice that money holds them all under any rule that goes by size.
A price that doubles half as often would reach that limit. It was not chosen, since it doubles each cost below.

**Cost.** A rule of the ledger, and two fields in `pivot/1`. The root of a queue of up to 8,192 is as it was. No node states the price, so a depositor finds it by doubling, for a fee a try.
A million least deposits' worth now makes a queue of 37,000, and 2^64 one of 135,000. At that length a root took 45 to 58 ms, and a block that changes the queue needs two or three.
Each deposit's proof takes 1.5 ms when an engine checks the beacon genesis, which is once: by arithmetic 55 s and 200 s. Refunds to as many payers add 4 and 14 MB to the network file.
8,192 least deposits with true keys now fill the first set, so that nobody joins after the handoff until one exits. Before, the last of them had to come after the handoff.

**Tried against it.** An attacker who pays the price of each place, with half a million least deposits' worth, and a block that calls too small a deposit applied.
A queue of 20,000 was undone into its second page and then handed over (`TestAQueueOfSeveralPagesIsUndoneAndThenHandedOver`), and fetched beside a peer that altered the later pages
(`TestASnapshotBringsAQueueOfSeveralPagesThoughAPeerLiesAboutTheLaterOnes`). On whole nodes, one of 20,000 [outlasted two commands](review-ledger-a-long-queue-outlasts-the-commands.md).
