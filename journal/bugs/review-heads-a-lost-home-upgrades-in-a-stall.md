# A lost home that upgraded as it ran gave older finalized answers

**How it showed.** By reading, and then in a test. A home was made anew from a network file with the old rules, and then given the current one. In a stall it served an older finalized block than before the loss.

**Cause.** On the old rules a node has caught up as soon as it is in touch, since it calls nothing final. That was remembered across the upgrade.

**Fix.** It counts only on the old rules. After an upgrade the node must catch up as any other does.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, in `chain`, with a quorum as its control.

**Cost.** A node that upgrades late serves nothing final until it hears a quorum.

**Tried against it.** A second reader had the new home serve a shadow chain first. It then counted as having its watermark, and its finalized height fell as before. Now no head on the old rules counts for that, and the test has the case.
It is still open where the old file has the new rules: `TestKnownIssueALostHomeThatServedAShadowChainGivesOlderFinalizedAnswers`. No mend for that was built. Before the beacon genesis only a mined head can vouch for a home.
