# Bids whose money a reorg took away kept others out of blocks

**How it showed.** By reading, and then in the test below. A payer was funded in one block, left 32,768 bids, and that block was orphaned. The bids stayed at the front of the line.
They are as many as a builder looks at, so its blocks would be empty until a sample of 64 payers a second happened on that one.

**Cause.** After a reorg the mempool doubted the payers of the orphaned transfers, and not those whom the blocks had paid.

**Fix.** It now doubts them too: payees of transfers and withdrawals, and the fee account. The next audit gives back the turns of those who still have the money.

**Test.** `TestBidsWhoseMoneyAReorgTookAwayKeepNobodyOutOfABlock`.

**Cost.** An honest payer who was paid in an orphaned block waits behind the others until that audit. It reads 1,024 balances a second.

**Tried against it.** Each of the three kinds of income, with the money gone and with it still there. It was not played on real nodes.
A second reader used the doubt to [empty a funded payer out of a full pool](review-mempool-an-orphaned-payment-evicts-its-payee.md), which is mended.
