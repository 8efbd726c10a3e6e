# A query that began below the watermark could be answered

**How it showed.** By reading, and then in a test. A wiped node took a query, reached its watermark while that waited, and answered it from the older finalized block.

**Cause.** That the node has caught up is one flag for all queries, and each query reads the chain as it was when it began.

**Fix.** A query counts as caught up only if its own finalized block is as high as the one at which the node caught up.

**Test.** `TestAQueryThatBeganBelowTheWatermarkIsNotAnsweredWhenTheNodeHasReachedIt` in `query`, with a later query as its control.

**Cost.** None.

**Tried against it.** The first mend compared with the watermark. A second reader saw that this left the race in a home that had lost that file too, which the test now also plays.
