# When an upgraded peer left a legacy node, its transfers starved a neighbour's

**How it showed.** Found by the tester of [the fix that offers those](promises-a-retry-at-a-legacy-node.md), on real processes, and opened by that fix. After a plain stop of a peer that had relayed 60,000, a neighbour's payments that funded each other passed one in 84 s, where it had been one in 4.

**Cause.** They shared one list, and took their turns until they expired, though the real chain had them.

**Fix.** They have a list of their own, which gets only the places that are left and is the first to be forgotten. A client's retry moves a transfer out of it.

**Test.** `TestWhatADepartedPeerRelayedTakesNoTurnFromOtherTransfers` in `txgossip`.

**Cost.** While its clients and neighbours fill every list, a legacy node offers none of a departed peer's.

**Tried against it.** Nothing yet.
