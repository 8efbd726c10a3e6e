# Rival notarizations pushed out the one that gave the position

**How it showed.** On one core: after 64 more notarizations of one round, of blocks that were gone, the node held a notarized block and never opened the next round.

**Cause.** The list keeps 64. Peers never offer a certificate again that the node has had.

**Fix.** The certificate that gave the node its position is always found.

**Test.** `TestRivalNotarizationsDoNotPushOutTheOneThatGaveThePosition`.

**Cost.** None.

**Tried against it.** It was not played on a network. If that certificate's block is one that the node lacks, it is fetched from those who voted for it, who now keep it.
