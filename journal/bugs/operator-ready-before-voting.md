# `status` passed before a restarted validator voted

**How it showed.** Five nodes were restarted one at a time, each once `status` had passed for the last. The p99 wait was 19 and 21 s, against 2.3 s when each step waited for a real finalize.

**Cause.** "Keys are voting" counted members of the set. Rule 12 holds a finalize back for some seconds after the node serves its head, so two nodes were out at once.

**Fix.** The core says why it may not finalize, from the same test that guards the vote. `status` and `/readyz` fail with that reason. No rule reads it, so nodes that all start at once cannot wait for each other.
A node with no key in the set, or before the beacon genesis, is not held. To wait for a finalize that was really cast was weighed: a slow node's is often needless, and never cast.

**Test.** `TestARestartedValidatorIsReadyOnlyOnceItVotesAgain`. On five real nodes `status` passed after 8.1 to 10.0 s and 3 to 6 votes, with finality no slot behind.

**Cost.** A validator's `/readyz` comes those seconds later, though it serves reads meanwhile.
