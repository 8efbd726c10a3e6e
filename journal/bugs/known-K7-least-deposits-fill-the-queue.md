# Least deposits that make no validator shut out all others (partly open)

**How it showed.** After 8,192 least deposits with no key in them, a true one of twelve times their sum was declined, ten blocks later. With one fewer it was applied.

**Cause.** The queue had 8,192 places at one price, and nothing leaves it before the handoff. The money comes back only if there is a handoff.

**Fix.** In work blocks, once 4,096 deposits wait, the least that is applied doubles with each hundred places (`ledger.PlacePrice`). The price is never over a hundredth of the money that waits,
and 2^64 does not pay for place 7,731. So the queue cannot be filled, and an attacker with a third of all money raises a place to a three-hundredth of it at most.
Payloads keep the one price. They make room, and there a rising price would let a payer who keeps 4,096 waiting shut out the least deposit, which now need only outbid its fees.

A least deposit in the genesis was not chosen. It changes the chain id, and does not help where 8,192 seats are cheap.

**Test.** `TestDepositsThatMakeNoValidatorCannotShutOutALargerOne`, `TestAWorkBlockDeclinesADepositBelowThePriceOfItsPlace` and `TestNoSupplyFillsTheQueueBeforeTheHandoffAndAHundredthOfItGetsAPlace`.

**Cost.** One more rule of the ledger; no encoding changes. Only 4,096 deposits before the handoff can be of the least amount, whoever makes them. A network that wants more lists them in the genesis, or has them join later.
After an attack the latecomers have fewer and larger validators: twice the attacker's money buys 150 at least. No node states the price, so a depositor finds it by doubling, for a fee a try.

**Tried against it.** An attacker who pays the price of each place, with half a million least deposits' worth, and a block that calls too small a deposit applied.
The registry's 8,192 seats are another limit, which `min_stake` prices, and are as they were.
A second reader found that the fix helps only large depositors. With 10,296 least deposits' worth, a payer shut out 1,448 deposits of just under 64 each, which together were nine times its money.
The least deposit is now shut out by 4,096, where it took 8,192. That part is open, as `TestKnownIssueATenthOfTheMoneyShutsOutManySmallerValidatorsWhoComeLater`.
By reading, builder, verifier and replay take the price from the same `apply.TermsOf`, and the count from the queue that a snapshot carries.
