# With no reference, `pay` could replace one transfer twice, or exit 0 on an old one

**Who found it.** A model that tested the fixes of `pay`.

**How it showed.** Of twenty series of expired payments whose repeats were killed at random, one paid 5,000 for 4,000.
And after a run with `--again` had timed out and been repeated, a new payment exited 0 with the id of one that was only `included`.

**Cause.** The first was seen once, so its cause is from reading. A run let go of its lane before it signed a replacement, and could save that in another.
The expired transfer then stood until its expiry was noted, and another run could replace it too. In the second, only a run with `--again` noted that it had passed an unsettled payment.

**Fix.** A replacement is saved in its own lane, under the same lock. A repeat of a payment with no outcome notes what it passes.

**Test.** `TestAPaymentWithNoReferenceStaysReplacedThoughItsRunDiedBeforeNotingTheExpiry`, `TestAPaymentOvertakesAnEqualOneThoughOnlyItsRepeatSeesItPaid`.

**Cost.** None.
