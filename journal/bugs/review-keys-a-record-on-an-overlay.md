# A record on an overlay was lost at the second start

**How it showed.** A home lay in the lower layer of an overlay. Its node started with its record, and signed. At the next start its keys had none, so a blackout would have needed `validator adopt`.

**Cause.** An overlay makes a file anew when it is first opened for writing, and [a key's mark names the record's birth](review-keys-an-old-copy-of-a-home.md). The node looked for marks before it opened the file, and so made no new ones.

**Fix.** It looks afterwards.

**Test.** `TestAKeyThatHasSignedOnAnOverlayKeepsItsRecord`, which is skipped where no overlay can be mounted.

**Cost.** The first start on such an overlay counts as one on a copy, which it is.

**Tried against it.** Nothing more.
