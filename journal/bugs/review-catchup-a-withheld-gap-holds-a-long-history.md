# A peer that withheld the gap kept a node with a long history from catching up

**How it showed.** A default node with twenty days of mined blocks slept through the handoff, and 12,100 payloads. Its peer offered a snapshot, and claimed the gap but withheld its older half. After 70 minutes the node had not gained a block.

**Cause.** Since [long histories were spared](review-disks-a-long-history-is-lost-after-hours-away.md), only the peers' own word that they had pruned could end such a replay.

**Fix.** The replay has an hour, a second for each 250 blocks of the gap, and three quarters of the chain's time that it gains. Then the gap counts as far again. Time counts only while a peer offers a snapshot near finality.

**Test.** `TestANodeWithALongHistoryCatchesUpThoughTheGapIsWithheld`, in virtual time, in the step `slow`. `TestOnlyAReplayThatGainsOnTheChainGoesOnSparingALongHistory` has the sums for peers that drip.

**Cost.** A node that is no archive loses its history if all its peers withhold the gap for an hour, or if it replays under a third faster than the chain grows for long enough. A replay that uses up its time walks the headers again. A restart begins the hour anew.

**Tried against it.** An honest peer, beside which the node keeps its history. Dripping was not played on engines.
A second reader found that [peers of no use could use up the hour](review-catchup-useless-peers-cost-a-long-history.md), which is mended. Peers that served part of the gap could still [hold a node for days](review-catchup-a-replay-that-seldom-fails.md).
