# Of two equal runs with a split, one called the other's transfer another payment

**Found by.** A model that tested paying once, under load.

**How it showed.** One run exited with 1, and advised a new reference, which would have paid twice.

**Cause.** The split's other payees were checked before the payment's own name was read again, so the other run's transfer stood in the way.

**Fix.** A run that cannot sign reads its own name again, and begins anew if that has gained a transfer.

**Test.** `TestARunThatAnotherOvertakesWithTheSameSplitGoesOnWithThatTransfer`.
