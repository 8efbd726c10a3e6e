# The judge of P23 excused every lost disk, and nothing required a node to take a transfer

**Who found it.** A model that reviewed the checks.

**How it showed.** A made-up record in which a pending transfer was lost with one disk passed. So would a sound node that answered every transfer with `syncing`.

**Cause.** The end of any other engine, at any later time, excused the loss, and every scenario ends by killing them all. The rule's own test had no such kills.

**Fix.** Only an engine that ends before the closing counts, and within 30 s of the loss, or of the end of a cut that outlasts it.
Two new rules forbid `syncing` to a POST at an upgraded node with no backlog: if it has been sound and with a quorum for 30 s, and if it is in touch in a steady stall. Neither judges the mined chain.

Two scenarios had grown easier once `pending` waited for a peer:

- In `kept` a node that is cut off answers only after seconds, by when it has synced its log anyway. Now a node with peers also loses power at its first `pending`, as every other engine is killed.
  A disk is lost only after a whole batch was pending, and by a node that meets no other fault, since the loss would excuse all that it had kept alone.
- `stranded` sends its batches together, so it now asks whether the last transfer of each was mined.

**Test.** "a transfer may not be lost that was…" and "a node may not answer a POST with syncing…", in test/promises/judge/rules.test.js.
