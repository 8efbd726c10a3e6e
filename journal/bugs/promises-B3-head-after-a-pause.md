# After a short pause a node served the head from before it

**How it showed.** A consensus process that was stopped for 5 to 16 s woke and leased its old head, 15 blocks stale. A pause in which the clock was put back did the same for 20 ms.

**Cause.** The last notarization was under 8 slots old, and nothing noticed the pause. With the clock put back, a fork choice that had been on its way looked new again.

**Fix.** The driver reports a gap of over two slots on the monotonic clock, and the node is then out of touch. Only a notarization from the slot before it was last out of touch, or later, vouches for a head. The engine takes no lease for 2 s from the first fork choice after a jump.

**Test.** `TestOnlyANotarizationSinceANodeWasOutOfTouchVouchesForItsHead` in `core`, `TestAPauseIsNoticedByTheMonotonicClock` in `driver`, and `TestALeaseFromBeforeAPauseDoesNotCountAgainWhenTheClockIsPutBack` in `chain`. The audit no longer forgives a head after a pause.

**Cost.** After a pause, a cut or a start, the head comes back with the next notarization.

**Tried against it.** Notarizations that the pause held up, arriving oldest first. The outside check found that the first fix still gave grace in a chain's first 8 slots. That exception is gone (`TestWhatAPauseHeldUpGetsNoGraceEvenInTheFirstSlots`). A second reader let a notarization from before the pause vouch again, and two tests failed.
