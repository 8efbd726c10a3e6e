# Liars could hold the fetch of the finalized chain, and one could keep a node from its checkpoint

These came with [catching up first](../catching-up-first.md), and were never released. The times are virtual, with real hosts and syncers.

## Claims never had a turn

**Seen.** A node was 2,590 blocks behind, and its honest peer had pruned the first 500. A caller with no stake showed it an old finalization, and handed it one true block in 3 s.
After 96 s it had gained 33 blocks, and no checkpoint. Without the caller it was level in 5 s.

**Cause.** The finalized chain was pursued again whenever one more block had become final, ahead of every claim. And a claim that made way for it kept its place,
so a liar that made one block final in each turn could lead again and again.

**Fix.** The turn that directly follows such a pursuit does not make way for the next, and a peer that has pruned the gap gets that turn even if another pursuit is due.
The node is now level in 14 to 18 s, in six runs. `TestAPeerThatDolesOutPrunedBlocksDoesNotKeepANodeFromACheckpoint`

**Cost.** A liar that claims to have pruned the gap gets one turn, of up to 45 s, between two pursuits. In the first release each liar had one.

## One liar put the only honest peer out

**Seen.** Beside three silent liars and three on the node's own fork, `TestLiarsDoNotKeepTheFinalizedChainFromANodeOnAnotherFork` passed its 96 s in 11 runs of 150. The median was 25 s.

**Cause.** When a range did not connect to blocks that were not final, both senders were left out. One of them was the honest peer.

**Fix.** The sender of that range is asked for the blocks beneath as well, and is left out only if it fails again. In 300 runs the median was 7 s, and the longest took 21.

**What failed.** With the first fix alone, 7 runs of 40 failed. A first form of the second let a peer set the fetch back again after each new finalized block, which a liar could repeat without end.
One of its 75 runs took 53 s: a pursuit failed on busy peers, and silent liars then took their turns. Only six peers are asked for a range, so beside six liars that can still happen.
