# A replayed closing finalization kept a node from voting

**How it showed.** An era had two closing finalizations, and only the later had the transition block. Then the day was called off. Each time that a node with the
new file heard the later one, it halted, overruled its file, and went back. A halted node does not vote, and anybody can replay a certificate.

**Cause.** The older one closes the era, so the transition block does not stand, and is rejected. The later one was forgotten once it had been acted on.
Heard again, it was a finalization of an invalid block.

**Fix.** The core remembers the highest closing finalization that it has acted on. One that is no higher, and lies above the one that closed the era, is no news.

**Test.** `TestALaterClosingFinalizationThatIsHeardAgainNeitherHaltsNorOverrules`. It is on the core alone.

**Cost.** None that is known. The first hearing after each start still halts the node until its engine has overruled, since it may have missed a plan.

**Tried against it.** The model checker, 200 seeds of the simulator, and the called-off day on whole nodes.
