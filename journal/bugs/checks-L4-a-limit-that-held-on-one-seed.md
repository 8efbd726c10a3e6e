# A limit that held on one seed

**How it showed.** `TestABlockShownToOneNodeHoldsItsRoundOnlyUntilAFiller` allows 32 s. It held on its own seed and failed on two others of ten, so any change to the core could tip it over.

**Cause.** The node, and not the test. A hostile round took some 9 s, so four in a row passed the limit.

**Fix.** [A filler now comes after one slot](turns-K3-a-run-of-hostile-rounds.md). The limit, the load and the first seed are as they were.

**Test.** The same one, and `TestABlockShownToOneNodeHoldsItsRoundOnlyUntilAFillerOnOtherSchedules`, which holds 19 more seeds to the same limit.

**Cost.** See that fix.

**Tried against it.** Over the 20 seeds the longest wait was 17 to 28 s.
A second reader compared it with the old test: the limit, the load and the first seed are the same.
