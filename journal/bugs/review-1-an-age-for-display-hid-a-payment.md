# An age for display hid a payment

**Found by.** A model that reviewed the code.

**How it showed.** With `MaxAge` and a paused node, Go's `PaymentsOf` called a paid request unpaid.

**Cause.** Every read took the client's age. The SDK zeroed it by hand in three places, and Go in none.

**Fix.** A verdict takes [a type that no age can reach](../only-a-fresh-block-says-no.md).

**Test.** `TestOnlyAFreshBlockSaysUnpaid`.
