# A lost home that upgraded as it ran gave older finalized answers

**How it showed.** By reading, and then in a test. A home was made anew from a network file with the old rules, and then given the current one. In a stall it served an older finalized block than before the loss.

**Cause.** On the old rules a node has caught up as soon as it is in touch, since it calls nothing final. That was remembered across the upgrade.

**Fix.** It counts only on the old rules. After an upgrade the node must catch up as any other does.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, in `chain`, with a quorum as its control.

**Cost.** A node that upgrades late serves nothing final until it hears a quorum.

**Tried against it.** A second reader had the new home [serve a shadow chain first](review-heads-a-shadow-chain-vouches-for-a-lost-home.md), and its finalized height fell as before.
