# The judge of P41 excused every node for one node's trouble

**Who found it.** A model that reviewed the checks.

**How it showed.** While any node was down or cut off, all could refuse `finalized`, and fresh reads. So they could for 30 s after any change of keys, even one that failed.

**Cause.** The rule had been widened after failed runs.

**Fix.** A node owes those answers once it has itself been sound, and on the side of a sound quorum, for 30 s. A change of keys excuses only the node whose keys they are, for 8 s, and only if the command succeeded.

**Test.** "a node may not refuse its newest finalized block…", in test/promises/judge/rules.test.js.
