# A restarted legacy node refused transfers on a long shadow chain

`simulate network` broke `live` on seed 820062737974. A node on the old rules had been restarted after the handoff, and went on mining slowly.
It refused one transfer as `syncing`, with seven upgraded peers.

A node that has not served a head since its start took transfers only if its head was fresh, or three chosen peers were within six blocks of it.
Peers that have handed off stay at the terminal block's work. So once the shadow chain was six blocks long, and not fresh, neither held.
That is worked out from the times in the log, which does not give the reason for a refusal.

Now a legacy node is in touch if most of its chosen peers have handed off and none of their mined work is missing. It still serves no head.
The cost is that a lying majority of them can make it say `pending` or `unfunded` where it said `syncing`. Neither is a verdict.

`TestARestartedLegacyNodeTakesTransfersOnAStaleShadowChainOfAnyLength`
