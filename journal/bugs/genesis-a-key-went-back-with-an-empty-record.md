# A key that went back to an earlier beacon chain looked as if it had signed nothing there

**How it showed.** Found by reading, by a model that tested the operator's tools, and then shown by a unit test. It takes a node that has voted on a redrawn genesis which the network then did not take.

**Cause.** The signing record holds one chain's signatures, and read as empty for any other. The keys' marks still said that it covered them, so they would sign at once, even in a round in which they had voted.

**Fix.** On leaving a chain the home keeps the last page, as `signing/left-ID`. On a return that page is the record again, and covers no key, since some may have come meanwhile from elsewhere. The record's format is unchanged.

**Test.** `TestAKeyThatGoesBackToAnEarlierChainDoesNotLookAsIfItHadSignedNothingThere`.

**What is left.** A home that left a chain under an earlier release has no such page.
