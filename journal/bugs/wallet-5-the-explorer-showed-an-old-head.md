# The explorer showed an old balance with no banner

**Found by** a model that tested the wallet and the explorer (wallet-5).

**How it showed.** With its consensus process paused, a node's pages kept their last figures. The only notice was far below the window.

**Cause.** Only two causes of syncing had a banner, and a page's failure came after its content.

**Fix.** Every cause has one, and a failure comes first. With `?nodes=`, the card of another node names it, and large text no longer pushes the search off a phone.

**Test.** `TestTheDashboardShowsTheHandoffAndExploresTheChain`.
