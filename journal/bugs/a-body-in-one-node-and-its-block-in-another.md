# A body in one node, and its block in another

**Found by** the model that made the [spare copies](../spare-copies.md), in one run of `b180da5f` that put back or emptied all consensus stores but one, and all engines' stores but another node's.

**Seen.** Every engine reached the last final block, at height 103, and the one that had kept its store had 104. Then nothing happened for four minutes, with "newer blocks are yet to be fetched or executed" on every node.

**Cause,** by reading. The one whole consensus store had the newest block blinded, and its engine lacked the body. It asked the other consensus processes, which did not have the block, and could not get it without the body.
Engines fetched no payload that was not final.

**Fix.** An engine that lacks the body of a blinded payload also asks its own peers for it.

**Tests.** `TestTheBodyOfAPayloadThatIsNotFinalComesFromAPeersEngine`, and `TestAnEngineThatHasLostABodySaysSoAndTakesTheWhole`.
That seed and another then recovered from every fault on real processes, though this very order of events may not have come again.
