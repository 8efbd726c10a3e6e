# One account whose handler hung delayed the others at its URL, at every retry

**How it showed.** Suspected by the tester of the clients, and shown by a developer in a test of the schedule. The package says that an event which fails holds up only its own account.

**Cause.** A URL whose last attempt failed has one place. Each retry of a hung account held it for 15 s, and the sound accounts stood in the same line.

**Fix.** Accounts that are being retried wait in a line of their own, as if at another URL of the same server.

**Test.** `TestAccountsThatAreBeingRetriedHoldUpNoOtherAtTheirURL` and `TestAnAccountThatIsTakenAgainLeavesTheRetries`, which failed before the fix.

**Cost.** A dead URL can hold two places where it held one, and one that is recovering 32 where it held 16. A server's share is as it was.
An account looks sound until it has been tried, so the first attempts of hung ones can still hold the URL's 16 places, or its one after a failure: `TestKnownIssueASoundAccountWaitsBehindFirstAttemptsThatHangAtItsURL`.
The retries of one URL still wait for one another.

**Tried against it.** The tests of dead and hung servers, and the tester's script with 1,000 accounts at a hung one. Hung handlers were not tried on real processes.
