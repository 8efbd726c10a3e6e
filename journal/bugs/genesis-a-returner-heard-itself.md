# A depositor who had been left out came back, and its node refused the network's file because it heard itself

**How it showed.** Found by a model that tested the operator's tools, on real processes. The node had a quarter of the first genesis, on which it was alone. The network had handed off, and the refusal said to tell the signers.

**Cause.** The check that a redrawing leaves out nobody who is there counted the node's own host record.

**Fix.** If a node hears no votes and the new chain has begun, its own validators do not count as left out. Other nodes still refuse on their behalf.
Returners who hear each other cannot be told from validators who were there all along, so the refusal says what to do then: stop, install, start.
To count only what was heard before the new genesis's start was rejected, since the signers choose that date, and could set it back to void the check.

**Test.** `TestANodeThatComesBackToAChainWhichTheOthersHaveLeftDoesNotCountItself`.
