# The simulator kept here votes that a real node drops

**How it showed.** At one commit, seed 277 with the attackers left on broke `labelled`: a node that was cut off had a lease 20.7 s after it last heard from anyone.

**Cause.** The model's, and not the node's. That node's clock was 25 s slow. It had kept the here votes of two nodes with right clocks, and 25 s later its own made them a certificate.
A real node keeps no here vote that is over a slot ahead of its clock (`Router.timely`).

**Fix.** Nor does the model now. The limit in the check is as it was.

**Test.** None of its own, since any change of the core gives the seed another story. At that commit, with the rule applied to the votes for slot 279 and later, the trace was the same up to the breach, and then every promise held.

**Cost.** Seeds with wrong clocks may play other stories.

**Tried against it.** `simulate --runs 200` and the planted bugs.
