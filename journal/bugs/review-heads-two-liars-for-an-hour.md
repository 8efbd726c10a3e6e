# Two liars could stop a node for an hour (partly open)

**How it showed.** By reading, and then in a test. Two chosen peers, alone with the node for 3 s, said that a handoff was final. No number of honest peers then outvoted them, and a node on the old rules served no head for an hour.

**Cause.** [The word of most chosen peers is kept for an hour](promises-B6-shadow-chain-as-head.md), against stale peers. It was kept against all others too.

**Fix.** It is dropped once twice as many as ever gave it stand with the node on a block that was mined since. Stale peers do not.

**Test.** `TestTheWordOfTwoThatAHandoffIsFinalEndsWhenTwiceAsManyMineOn`, on the rule alone, with fewer peers, stale peers and no new block as its controls.

**Cost.** A node that heard of a real handoff from two peers serves its shadow chain again once four that mine it are its peers. It did so after the hour in any case.

**Tried against it.** Liars who were once over half as many as all the honest peers that the node finds still hold it for the hour, or until a restart. It cannot tell them from honest peers that have left it among shadow miners.
A second reader showed that, with three liars and five honest peers: `TestKnownIssueLiarsWhoWereOnceMostOfItsPeersHoldANodeForAnHour`.
