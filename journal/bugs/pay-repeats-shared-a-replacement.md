# Repeats of expired instalments shared a replacement

**Found by** a model that tested the clients.

**How it showed.** Four instalments expired in an outage. Their four repeats, 20 ms apart, all exited 0, and two or three were paid.

**Cause.** A run let go of the expired transfer before it had saved the replacement, so another repeat took the same instalment. A kill before the expiry was noted did likewise.

**Fix.** The run keeps that lock, and notes what a transfer replaces before saving it. A replaced transfer is passed over, and two runs that were already waiting on it share its replacement.

**Test.** `TestARepeatLeavesAnExpiredInstalmentToTheRunThatIsReplacingIt`, `TestAnInstalmentStaysReplacedThoughItsRunDiedBeforeNotingTheExpiry` and `TestTwoRunsThatFindOneTransferExpiredShareItsReplacement`.

**Cost.** One small file for each replacement.
