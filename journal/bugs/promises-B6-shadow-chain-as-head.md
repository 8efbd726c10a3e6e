# A node on the old rules served its shadow chain as the head

**How it showed.** It gave shadow balances with `syncing: false` for as long as it ran, while it warned that it was left behind.

**Cause.** It can verify no handoff, so it only warned.

**Fix.** It names no head while most of its chosen peers say that their heads are payloads. It goes on mining and taking transfers. The lab, the audit and the devnet read its shadow chain from `/v1/tree`.

**Test.** `TestANodeOnTheOldRulesServesNoHeadOnceItsChosenPeersHaveHandedOffAndStillTakesTransfers` in `catchup`, and the audit's `legacyStops`.

**Cost.** Most of a node's chosen peers can stop its head reads by lying.

**Tried against it.** The outside check had four stale peers outvote the rest for half a second, so the word that a handoff is final is now kept for an hour (`TestStalePeersDoNotOutvoteTheWordThatAHandoffIsFinal`). It still serves if half of its chosen peers are on the old rules too, or are stale when it starts. It cannot tell, and the README says why. A second reader found that [one liar's word was kept too](review-heads-one-liar-for-an-hour.md).
