# A node that started in a stall took no transfers

**Who found it.** A model that judged records of clusters under faults.

**How it showed.** Half of the stake died, and a follower restarted. It said `syncing` to every transfer for as long as the stall lasted, while its peers took them.

**Cause.** Such a node cannot tell what is final now, so it was held to answers that cannot change. But `pending` claims nothing about the chain. An engine that restarted by itself already took transfers, by a second rule.

**Fix.** The two are now one rule. Neither says `unknown_transfer` or `unfunded`, which the engine that restarted by itself used to, since a block that it has missed may hold the transfer or its funding.

**Test.** `TestANodeThatStartsInAStallTakesTransfersButDeniesNothing`, and on real processes `TestAfterABlackoutANodeServesOnlyWhatCannotChangeUntilFinalityIsBack`.
