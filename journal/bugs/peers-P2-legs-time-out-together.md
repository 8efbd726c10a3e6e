# Returning engines asked for more than could arrive in 30 s, so nothing arrived

**How it showed.** Two engines that lacked 400 ordinary blocks, with one server, were still at height 0 after 20 minutes. So were four with four servers and ten full blocks,
and one alone on a line of 2 Mbit/s.

**Cause.** Eight legs were always on their way. They shared a line or a server, so they finished together, and every request was cut off at 30 s. The next attempt asked for the same.

**Fix.** The window of legs halves while one has been out for over 20 s, and grows when one is quick. The hour before a snapshot has the same window. Requests for blocks, pivots and chunks
get a second more for each 32 KB that has come, at both ends, so an answer that flows is not cut off.

**Test.** `TestEnginesCatchUpOnAnOrdinaryDay`, `TestEnginesCatchUpThroughTenFullBlocks` and `TestAnEngineOnANarrowLineCatchesUpThroughTheLargestBlocks`.

**Cost.** A narrower window drops the newest legs, half fetched. One engine took 44 s over the peak before a snapshot from one server, where it took 34.
A peer that sends 32 KB a second can keep a request open for minutes, up to seven. Two others are asked beside it, so it takes three such peers to hold a fetch up that long.

**Tried against it.** Lines of 2 Mbit/s at both ends, and blocks with every memo full. A first fix kept the 30 s, and asked again for fewer blocks after a random pause.
Eight engines behind one server on such a line still jammed in eight runs of nine. They now take 4.5 to 5.5 minutes, in 16 runs of 16.
A second reader [held a leg for six minutes with one such peer](review-engine-one-dripper-holds-a-leg.md), which is mended.
