# The Go client could send a payment once more after its caller had given up

**How it showed.** `TestADepositIsSignedAgainOnlyOnceTheFirstCannotApply` failed in over one run of a hundred on busy cores. The interrupted command sent its deposit again, and the test's node took that for the next command's.
It was the same signed transfer, and its outcome was called unknown, so nothing was doubled or wrong.

**Cause.** Calls have a context of their own, so that they can outlast a race. If the caller's had already ended, theirs was ended by another goroutine, which a call could beat.

**Fix.** It is then ended before any call begins.

**Test.** `TestNoCallBeginsForACallerWhoHasGivenUp`. The test that showed it is unchanged.

**Cost.** None.

**Tried against it.** That test, 660 times on busy cores, with no failure.
