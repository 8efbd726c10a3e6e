# A query that began below the watermark could be answered

**How it showed.** By reading, and then in a test. A wiped node took a query, reached its watermark while that waited, and answered it from the older finalized block.

**Cause.** That the node has caught up is one flag for all queries, and each query reads the chain as it was when it began.

**Fix.** A query counts as caught up only if its own finalized block has reached the watermark.

**Test.** `TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt` in `query`, with a later query as its control.

**Cost.** None.

**Tried against it.** The other tests of the watermark.
