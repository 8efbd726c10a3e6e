# After a cut, peers on a node's own side kept the other chain away

**How it showed.** Found by a reviewer of catch-up, with a real syncer and driver in virtual time. A node with 220 large fillers met a peer with the other side's 230, and had them in 65 s.
With one more peer, which had the node's own chain, it still lacked them after five minutes. That peer could be honest, or could call the chain final so as to be asked first.

**Cause.** Ranges are asked for by height, and of several peers. The node's own blocks connect, so they counted as progress. The next range from the peer whose chain was being fetched then did not connect, and that peer was blamed.

**Fix.** A peer whose head the node holds is not asked for ranges. If others' ranges do not lead to the claimed head, the peer that claimed it is asked alone, from the fork, and only that counts against it.

**Test.** `TestPeersOnTheNodesOwnSideOfACutDoNotKeepTheOtherChainAway` (slow).

**Cost.** One liar among the sources can leave a fetch with a single server. A liar whose claim is being fetched can have itself asked alone, until it is cut short after 45 s like any slow fetch.

**Tried against it.** Both kinds of peer, and two that serve forks, which showed [another bug](review-core-forks-push-out-a-half-fetched-chain.md). It was not played on whole nodes.
