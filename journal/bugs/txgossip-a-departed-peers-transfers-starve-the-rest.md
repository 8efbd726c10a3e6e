# When an upgraded peer left a legacy node, its transfers starved a neighbour's (partly open)

**How it showed.** Found by the tester of [the fix that offers those](promises-a-retry-at-a-legacy-node.md), on real processes, and opened by that fix. After a plain stop of a peer that had relayed 60,000, a neighbour's payments that funded each other passed one in 84 s, where it had been one in 4.

**Cause.** They shared one list, and took their turns until they expired, though the real chain had them.

**Fix.** They have a list of their own, which is sure of only a quarter of the places that the node's own clients leave, and is the first to be forgotten. A client's retry moves a transfer out of it.

**Test.** `TestWhatADepartedPeerRelayedTakesNoTurnFromOtherTransfers` in `txgossip`.

**Cost.** Beside a crowd of neighbours' transfers, a departed peer's go round at 256 a second, or 64 if its clients fill their share too.

**Tried against it.** Its tester, on real processes. At first that list had no share of its own, and 8,000 neighbours' transfers that were long final kept it out until 20 payments had expired (`TestWhatADepartedPeerRelayedIsOfferedBesideAnyCrowd`). The next tester hid them behind 20,000 older ones of the same peer, so that list now goes round from its newest (`TestADepartedPeersTransfersAreOfferedNewestFirst`). That script then passed three times of three.
A third tester found that this holds only for the first round. If that peer's link had dropped before, or the first offer went into a dead link, payments with a life of 90 s still expired behind 20,000: `TestKnownIssueADepartedPeersTransferWaitsAWholeRoundForItsSecondOffer`.
In single runs the order before this one passed with both faults, and failed a case that this one passes, so neither is known to be better.
