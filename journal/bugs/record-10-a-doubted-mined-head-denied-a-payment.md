# A node that served no mined head still denied a final payment

**Found** by a model that checked a record of clients' requests against the promises.

**Seen.** A legacy node that knew itself to be left behind said `unknown_transfer` of a final payment, even with that block's height as `min_height`. Once it said `unfunded` of a payer whose funding was final.

**Cause.** Three places asked less of a mined head than a read of the head did. `Recency` barred denials only if the node was out of touch. The check before `unfunded` was skipped while nothing was final. And `min_height` took any head of that height.

**Fix.** Whatever puts a mined head in doubt also bars a denial, and while nothing is final `min_height` needs a head that is served. The node still takes transfers, and calls them `pending`.

**Cost.** While the miners have quit, or the beacon chain stalls just before the handoff, those answers are `syncing` too.

**Test.** `TestAMinedHeadThatIsInDoubtDeniesNothingAndMeetsNoHeight`.
