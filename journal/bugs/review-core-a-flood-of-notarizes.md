# A proposer could draw votes without limit, and have honest nodes ban each other

**How it showed.** Found by a fresh reviewer of consensus. A core that was given 200 ever better openers of one first rank cast 200 notarizes in a slot. A router that was given 120 notarizations a slot passed them all on,
and within 32 slots its neighbour banned it for flooding, and barred its validators. A ban lasts ten minutes, so the harm would outlast the attack.

**Cause.** A validator voted at once whenever its head moved to another opener. The limits on what a peer may send assume a few votes a slot.

**Fix.** After 8 notarizes in a round, a validator casts one a turn. That also keeps a round's votes within the 16 a slot that an aggregator lets a host be the first to name.

**Test.** `TestEverBetterOpenersGetOneVoteATurn`.

**Cost.** In such a round a vote can come a turn later.

**Tried against it.** The two halves were shown apart, and not together on whole nodes. Gossip carries only two of those openers, so the attacker must have each node fetch dozens a second.
At 32 notarizations a slot nobody was banned. The model checker, 200 runs of the simulator and its sieges pass with the wait.
