# A page of headers was short while the head was in doubt

**Found** by the audit in CI, which got one page of 23 blocks in place of 25.

**Cause.** A node that is unsure of its head leaves out the blocks above the finalized one, and it did so after it had filled the page. A short page says that the node's history ends there.

**Fix.** It then fills the page from the finalized block.

**Test.** `TestAPageOfHeadersIsFullWhileTheHeadIsLeftOut`.
