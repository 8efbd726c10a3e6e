# A test allowed 105 s for the promised 96

**How it showed.** The simulator's test of 23 hostile first ranks in a row passed at up to 105 s.

**Cause.** The limit had been fitted to what the node did.

**Fix.** The limit is 96 s. [The shorter rounds](turns-K3-a-run-of-hostile-rounds.md) meet it.

**Test.** `TestTheLongestRunThatGrindingBuysHoldsTransfersBackForUnderThreeEpochs`, which takes 82 s.

**Cost.** None.

**Tried against it.** Twenty seeds gave 95.5 s at most. A sharper attacker [can still pass 96 s](backstop-B3-private-fillers-and-junk.md), and its test is marked as a known issue.
A second reader compared it with the old test: only the limit has changed, and it is lower.
