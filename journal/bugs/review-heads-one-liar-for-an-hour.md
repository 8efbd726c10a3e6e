# One liar could stop a node for an hour

**How it showed.** A chosen peer that was the node's only one for 3 s said that a handoff was final. Seven honest peers then came, and did not outvote it. For an hour a node on the old rules serves no head, and one with no beacon genesis takes no transfers either.

**Cause.** [The word of most chosen peers is kept for an hour](promises-B6-shadow-chain-as-head.md), and one of one is most.

**Fix.** It is kept only if at least two said so.

**Test.** `TestTheWordOfOneLiarThatAHandoffIsFinalEndsWhenHonestPeersCome`, on the rule alone.

**Cost.** A node on the old rules that heard of the handoff from one peer can be outvoted by stale ones.

**Tried against it.** [Two liars could still do it](review-heads-two-liars-for-an-hour.md).
