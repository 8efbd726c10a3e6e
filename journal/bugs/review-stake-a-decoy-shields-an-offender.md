# Evidence that was about to lapse shielded an offender

**How it showed.** A validator voted both ways in plain sight of a node, and was never slashed. Just before, it had handed in evidence against itself that
brought its own set, and counted one more signer, whose payout was in a block that was not yet final.

**Cause.** A node kept one piece of evidence for each offender, and judged it by the finalized block. The decoy was good there, so the real offence was dropped.
No child of the payout could carry the decoy, and it was thrown away when that block became final. It took a second stake that had exited, and lost neither.

**Fix.** Evidence that brings its own set no longer stands in the way of evidence that needs none.

**Test.** `TestEvidenceThatIsAboutToLapseShieldsNobody`, and `TestAnOffenderHasTwoChargesRelayedAtMost`.

**Cost.** A node keeps a second piece for an offender.

**Tried against it.** Those tests, and 200 seeds of the simulator. A decoy can still turn away old votes that an operator hands in during those seconds. The answer says that they were not kept,
and they can be handed in again. A second reader found [another decoy](review-stake-a-decoy-of-the-era-before.md).
