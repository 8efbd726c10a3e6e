# A streamed batch ended early, with no problem, when its node stopped

**Who found it.** A model that judged a record of requests against the promises.

**How it showed.** After SIGTERM it ended cleanly, 2 s into a wait of 15.

**Cause.** A stop was taken for the end of the wait.

**Fix.** A wait that ends early keeps its reason, and the stream ends with that. For a stop it is `busy`, as in a feed's stream.

**Test.** `TestAStreamedBatchEndsWithAProblemWhenItsNodeStops`.

**Cost.** None.
