# A lost home that upgraded as it ran gave older finalized answers

**How it showed.** By reading, and then in a test. A home was made anew from a network file with the old rules, and then given the current one. In a stall it served an older finalized block than before the loss.

**Cause.** On the old rules a node has caught up as soon as it is in touch, since it calls nothing final. That was remembered across the upgrade.

**Fix.** It counts only on the old rules. After an upgrade the node must catch up as any other does.

**Test.** `TestALostHomeThatUpgradesInAStallWaitsForAQuorum`, in `chain`, with a quorum as its control.

**Cost.** A node that upgrades late serves nothing final until it is in touch with the validators.

**Tried against it.** Nothing more. A new home that has served a shadow chain as its head counts as having its watermark, and then needs only to be in touch.
