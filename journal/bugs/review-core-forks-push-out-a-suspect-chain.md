# Forks can push a suspect chain out of the queue for the engine (no halt found)

**How it showed.** Found by a fresh reviewer of consensus. By reading. Suspect chains are executed oldest first, and one that 64 forks push out of the tree comes back as the youngest.

**Cause.** A chain's age is kept with its blocks.

**Fix.** None, since no promise was broken. The chain needs to be the oldest only once: it then stays until its verdict.

**Test.** `TestASuspectChainThatForksPushOutIsExecutedInTheEnd`.

**Cost.** None.

**Tried against it.** A third of the stake had one needed node fetch 48, 192 and 560 forks a second whenever it held that chain, with verdicts that took half a second. On six seeds each,
finality waited 19, 46 and 37 s at the most, and 11 s without the forks. An attacker that timed its bursts by the verdicts was not played.
