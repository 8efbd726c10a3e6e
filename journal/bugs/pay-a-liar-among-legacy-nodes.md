# The only upgraded node was believed of `included`

**Found by** the model that made [the earlier fix](pay-a-lone-included.md).

**How it showed.** With two honest legacy nodes and an upgraded liar, `Include` called the transfer of an empty wallet included.

**Cause.** Beside an upgraded node the legacy ones were not asked, so no second witness was needed.

**Fix.** In both libraries a claim always needs a second witness if a second node is named. Beside a single upgraded node that is a legacy one, which follows the same chain until mining ends.
It is only asked, and never sent the transfer. Its word counts for nothing alone, or once any node says that mining has ended. The call then waits for a receipt.

**What no client can mend.** Before finality a block is only work, and whoever can mine one can show it to one client and withhold it from the network. So a sole node, or two liars that are all who answer,
can say just what honest nodes would of a block that is then orphaned. The same holds of a liar that hides the handoff while every other node is on the shadow chain. To check the work would put a price of one block on the lie, but needs a proof that the API does not serve.

**Tests.** `TestALoneUpgradedNodesIncludedNeedsALegacyWitness`, and "included does not stand against the other nodes". One case of the latter, and of its namesake in Go, expected the bug. Its legacy node now has the block.

**Cost.** With one upgraded node, the block must reach a legacy one too. After the handoff such a caller waits for finality, and in a stall gets `unknown`.
