# Three peers that dripped their answers held a fetch for six minutes

**How it showed.** Three strangers each sent 12 MB of junk at 33 KB a second, while the one honest server was busy for 20 s. The fetch ended 5 min 52 s after that server was free.

**Cause.** A fetch had three requests out at most, and dropped none that flowed, since honest answers on a narrow line are as slow.

**Fix.** A further peer is probed. Its answer is kept only while it comes half as fast again as the best before it, which it cannot if the node's own line is full.
The first three are never dropped for a probe, so a quick liar cannot displace a slow honest answer. Speeds are averages since the request, so a burst during a probe gains nothing.

**Test.** `TestAServerThatFailedIsAskedAgainWhileAStrangerDripsItsAnswer` (slow), beside three: the block comes within 10 s. `TestAFurtherPeerIsProbedWhileDrippersHoldEveryPlace` has the rule.

**Cost.** On a full line, a fetch that has lasted 15 s has a fourth copy for 6 s in every 21. Up to six answers can be on their way, where there were three.
Three peers that fill most of a 2 Mbit/s line with junk [still hold a fetch of full blocks for minutes](review-net-junk-fills-a-narrow-line.md), and are then banned. A slower dripper that is probed before an honest peer adds 21 s.

**Tried against it.** Probes that drip, keep silent, fail, or come just fast enough to be kept. The crowds on narrow lines, once each: the slowest took 5 min 49 s, and 4 min 57 s before this rule and the fourth queue.
A second reader played five more honest crowds through full blocks, of up to 16 nodes or 8 servers, at 1 and 2 Mbit/s. All caught up, in one run each, taking from 8% less to 25% more than before those two rules.
