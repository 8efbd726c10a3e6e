# A legacy node never passed on a client's retry that an upgraded peer had relayed first (partly open)

**How it showed.** Found by the tester of the fixes to the mempool, on real processes. An upgraded node and a legacy miner were cut off together. The first took 20 transfers, relayed them, and died.
The client sent them again to the miner, which said `pending`. The cut healed, and all 20 expired.

**Cause.** A legacy node [offers what its blocks hold](review-gossip-a-shadow-block-buries-a-transfer.md), but not what came from a peer that has handed off. A client's sending of a known transfer did not change that.

**Fix.** A legacy node offers every transfer that a client sends when it is already waiting or in a block. Those go with its neighbours' and not its own, since anyone can replay the real chain's transfers for free.
It also offers what a peer had relayed once that peer has gone, among its newest 65,536. That needs no retry, and so serves a neighbour that has no upgraded peer.

**Test.** `TestALegacyNodePassesOnAClientsTransferThoughAnUpgradedPeerHadRelayedIt` in `txgossip`. Its control is `TestALegacyNodeOffersNeitherBeforeTheHandoffNorWhatCameFromTheRealChain`.
For a peer that goes, `TestALegacyNodePassesOnWhatAnUpgradedPeerRelayedOnceThatHasGone`.
What is left, a peer that stays and passes nothing on: `TestKnownIssueALegacyNodeDoesNotPassOnANeighboursTransferThatAnUpgradedPeerHadRelayed`.

**Cost.** Within the same 45 MB, a legacy node now holds retries before the handoff too. Replays compete with its neighbours' transfers for room and for turns.
Those of a peer that has left [no longer do](txgossip-a-departed-peers-transfers-starve-the-rest.md). On a busy network each such departure has the node offer up to 65,536 more until they expire, within its 1,024 a second, and a peer that has forgotten one fetches it once.

**Tried against it.** The tester's script, on real processes. With no retry at all, it lost 20 of 20 before the rule for a peer that goes, and none after it. To offer all that came from the real chain was weighed, and would close what is left. But every legacy node of a busy network would then offer its 1,024 ids a second for nothing.
The tester of this fix found that a cut-off node also kept every transfer that it refused, so free junk pushed out real ones. Only one that it has now counts (`TestOnlyATransferThatTheNodeHasCountsAsSentAgain`).
