# One liar's `included` stood beside silent nodes

**Found by** a model that tested suspected bugs. It is what [an earlier fix](pay-one-liar-says-included.md) left.

**How it showed.** `pay --until included` exited 0 on an invented block, if the other nodes were silent or only one said `pending`.

**Cause.** A claim stood unless it was outweighed.

**Fix.** In both libraries it also needs a second witness, unless no other node could be one. To check the block's work would be no proof: a liar can mine one, and after the handoff there is none.
Legacy nodes are not asked beside an upgraded one, so they do not count. Otherwise the first upgrade would stop every such payment.

**Tests.** `TestIncludedDoesNotStandAgainstTheOtherNodes`, and its namesake in the SDK.

**Cost.** With only one of several nodes up, the outcome is `unknown` at the timeout, though the transfer is mined. That case cannot be told from the liar's.
