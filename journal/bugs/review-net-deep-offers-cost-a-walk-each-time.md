# Liars' deep offers cost a long walk at each attempt

**How it showed.** A node had lost a snapshot. Four liars offered one that was a day deep and on no chain, and outweighed the honest peer. The node fetched 115,201 headers to look for it, at each attempt.
By arithmetic, the deepest walk takes about as long at 2 Mbit/s as a snapshot that nobody reads is kept. So the honest one could be gone each time, and its server blamed.

**Cause.** Only those who offered the snapshot that was chosen ever lost credit. That cost little while a search went 1,024 blocks deep.

**Fix.** Those whose offer outweighed every real one, and was not found, lose all but a 256th of their credit.

**Test.** `TestLiarsWhoOfferADeepSnapshotCostOnlyOneWalkToIt` (slow). It counts headers, and plays no whole fetch.

**Cost.** Honest peers lose that credit too, if no peer supplies the headers down to their offer. Liars in fresh subnets can cause another walk.

**Tried against it.** An honest peer that is blamed after each attempt. A second reader found by reading that a walk which ends early blames nobody who is honest,
and that liars keep their credit if no real offer is found, or if the node is looking for a snapshot that it has begun.
