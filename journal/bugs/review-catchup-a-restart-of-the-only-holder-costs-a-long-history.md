# A short absence of the only peer that held the gap cost a node its long history

**How it showed.** Found by a fresh reviewer of catching up. A node with twenty days of history was replaying from one peer, beside another that had pruned the gap. The first was away for two minutes. The node took a snapshot, which deleted its history. Nobody was dishonest.

**Cause.** Ten failures in a row, which can take five seconds, were enough once half of the peers had pruned the gap. That is the usual case for a node that has been away for over a week.

**Fix.** A node with a long history waits for five minutes of failures. One attempt counts for 30 s at most, and only while a snapshot is on offer.

**Test.** `TestALongHistoryOutlastsARestartOfTheOnlyPeerThatHoldsTheGap`, in the step `slow`. In its control the peer stays away, and the node takes the snapshot.

**Cost.** Where no peer holds the gap, such a node is back five minutes later. A longer absence of the only holder still costs the history.

**Tried against it.** That test, and the older ones of withheld gaps and useless peers. The first form of the rule waited again after a restart in the middle of the snapshot,
while its servers keep that for only ten minutes without a reader. `TestANodeWithALongHistoryGoesOnWithItsSnapshotAfterARestart` shows that it no longer does.
