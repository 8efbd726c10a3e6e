# A webhook URL that had recovered still waited behind dead ones

**How it showed.** Found by the tester of the fix that has retries wait apart, on real processes, and opened by it. After one 503 and a retry that was taken, the URL's next event waited 36 s behind 500 hung servers.

**Cause.** The first failure marked the URL as failing, and the retry's success cleared only the mark of its retries.

**Fix.** A retry that is taken clears both.

**Test.** `TestAURLThatHasTakenARetryDoesNotWaitBehindDeadOnes` in `webhook`.

**Cost.** None.

**Tried against it.** A new tester ran the script again: under a second beside 500 and 900 hung servers.
