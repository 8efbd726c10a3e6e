# Least deposits that make no validator shut out all others (open)

**How it showed.** After 8,192 least deposits with no key in them, a true one of twelve times their sum was declined, ten blocks later. With one fewer it was applied.

**Cause.** The queue has 8,192 places at one price, and nothing leaves it before the handoff. The money comes back only if there is a handoff.

**Fix.** None yet. The least deposit should be a setting of the genesis, no lower than the `min_stake` that will be chosen, and a real share of the supply. Filling the queue then costs as much as
every seat. That changes the chain id, so the SDK and every checker must follow. It does not help where 8,192 seats are cheap. For that, the price of a place must rise as the queue fills, which is a new rule of the ledger.

Until then, validators who are listed in the genesis, or who deposit first, cannot be shut out.

**Test.** `TestKnownIssueLeastDepositsThatMakeNoValidatorShutOutAllOthers`, which is expected to fail.

**Cost.** None.

**Tried against it.** No fix was tried. Checking a memo's proof in the ledger would not do, since keys are free.
