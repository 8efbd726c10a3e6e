# A returning node called a transfer final, and then gave no balance

**Who found it.** CI, in four tests on real processes.

**How it showed.** Just after a start, a node said `finalized` of a transfer, and `syncing` of its payee's balance.

**Cause.** The state in which a node serves only what cannot change was meant for stalls, but every start passed through it.

**Fix.** A node enters it only once it has seen a stall. After one, the tests judge the first balance that the node gives.
A model that read this saw that such a node could say `busy` before it had caught up. It now says `syncing`.

**Test.** `TestANodeThatReturnsWhileBlocksComeServesNothingUntilItServesAll`, `TestAReturningNodeSaysSyncingAndNotBusy`.

**Cost.** After an ordinary start, receipts come a few blocks later.
