# A plain read is stale after a cut (open)

**Who found it.** A model that classed the known issues.

**How it showed.** A node that was cut off gave an old head balance for 11 s after a payment was final. It gives its old finalized balance for as long as the cut lasts.

**Cause.** A plain read is answered at once. Take two runs that are the same at a node until a call comes. In one nothing more has happened. In the other the node has just been cut off, and a quorum without it has finalized a block.
The node must answer both alike, so it is stale in the second or refuses in the first. A shorter lease only narrows that, since a quorum does not wait for the node. A dead consensus process is such a cut.

**Fix.** None. A read is never stale only if it waits for a quorum's word from after the call, as a fresh read does. So after the handoff a fix is possible, at about 3 s for every read, and no answer in a stall. While blocks are mined there is no such word to wait for.

**Tried.** Every read of a node with a finalized block was made fresh. The API's first test, `TestABacklogIsProvedInAnyOrder`, then failed, and the attempt went no further.
To refuse the finalized block once the lease has lapsed was not built. It would bound that block's age as the head's is, but withdraw P41, which the audit checks.

**Test.** `TestKnownIssueAPlainReadGivesAStaleHeadJustAfterACut`, `TestKnownIssueACutOffNodeGivesAFinalizedBlockOfAnyAge`.

**Cost.** Whoever concludes from a read that a payment has not come must ask with `fresh` or `max_age`.
