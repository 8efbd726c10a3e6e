# Catching up goes through the core, and the beacon store keeps an hour

**Problem.** 500 blocks must take under 10 s, over links with most of a second a round trip, from
peers that may lie or stall.

**Through the core, or around it.** Blocks under a verified finalization could skip their signature
checks and go straight to the store. That is a second way into the chain, and it does not cover the
case that matters most, a long stretch without finality. It would also store a proposer's signature
unchecked, since no hash covers it, and serving a false one would get us banned. So every fetched
block is verified and stepped like a gossiped one, on up to four cores. (Later we let a certificate in
the same run stand for the reveals and certificates beneath it, and
verified the proposers' signatures together: see [finalized-runs.md](finalized-runs.md).)

Measured by `test/e2e/consensus`, from starting the process until the node serves the head. There were
1,500 validators, nearly empty blocks and no link delay, on a 32-core machine with a load average over 100:

| The node | Seconds |
|---|---|
| both layers 500 blocks behind | 1.5 |
| the engine 200 behind (replayed from the store) | 0.2 |
| consensus wiped, about 800 blocks from genesis | 3.9 |
| consensus 1,100 behind (checkpoint) | 0.8 |
| the engine wiped, at height 2,500 | 0.6 |
| both wiped | 1.4 |

These leave out the cost of transfers, which is the engine's.

**The store keeps 2,048 finalized blocks,** whatever the `history` setting. Payloads are already in
the engine, and a second copy at 1,000 transfers a second would be about 14 GB a day (arithmetic, at
165 bytes each). Nobody needs more: past 1,024 blocks a node takes a checkpoint, which was the
quicker road above.

**Whom to follow.** A random peer among those that claim to be ahead, because the best claim is free
to make. Our first version asked only peers that agreed with that one, so a staller claiming a head
of its own held the node for a whole 15 s timeout. Now any peer with blocks that high is asked after
a slot of silence, and the timeout is five slots
(which [a narrow link](coming-back.md#a-narrow-link) later showed to be wrong for an answer that is still arriving). A checkpoint must be above every block that we
hold, since taking one counts as a start under rule 12 and would otherwise let a peer silence our
validators at will.
