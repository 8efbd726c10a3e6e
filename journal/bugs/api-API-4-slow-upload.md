# A correct transfer that uploaded slowly was called `malformed`

**How it showed.** After a pause of 12 s in the body the answer was `malformed`, with `retryable: false`. The same bytes were then taken.

**Cause.** Every failed read of a body had that code, the node's own timeout included.

**Fix.** A body that does not arrive whole and in time is `busy`. The node has not seen the bytes, so it cannot judge them.

**Test.** `TestACorrectTransferThatUploadsSlowlyMayBeSentAgain` in `httpapi` (slow), with a pause of 1 s as its control.

**Cost.** A body with broken chunking is `busy` too.

**Tried against it.** The older tests of limits.
A second reader read the fix and found no fault.
