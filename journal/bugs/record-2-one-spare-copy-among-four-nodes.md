# Among four nodes a final block had one spare copy

**Found by** reading, and shown by a model that judged a record of clusters under faults against every promise.

**Seen.** Every engine's store was put back by 10 s, and one node of four lost its consensus store. None of 16 final batches was final 100 s later, and the chain had halted.

**Cause.** A large block was kept whole by its proposer and by one node in 16, however few nodes there were.

**Fix.** Every engine keeps [a spare copy](../spare-copies.md), and syncs it before the node votes. It takes a blinded payload's body from there if its store has lost it.

**Tests.** `TestABlindedPayloadIsFoundAmongTheSpareCopiesAndItsSignaturesAreCheckedAgain` and `TestAnEngineWithNoSpareCopiesCatchesUpFromThoseOfAPeerThatIsBehindItself`. On real processes all 16 batches now stay final.
