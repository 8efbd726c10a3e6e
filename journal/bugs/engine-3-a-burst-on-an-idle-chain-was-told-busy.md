# One burst on an idle chain was told `busy`

**Found by** a model that tested the engine. It sent a payout with a weight of 136,000 in 2 s. A quarter to two fifths were refused with "the mempool is full", when under half of it was in use, and all were final 8 s later.

**Cause.** The throttle let a long backlog pass only if blocks carried more than arrived. That is never so while a burst arrives, and an idle chain's blocks had carried nothing.
For seconds afterwards the average of arrivals still remembered the burst.

**Fix.** A backlog is judged only once it has been long for 7 s, unless the node is slow. That replaces the same allowance of 5 s after an outage. It is then judged by what arrived in the last two seconds.
A refusal by the throttle now says so in a batch too.

**Cost.** A flood looks like a burst until it goes on, so its backlog grows for 7 s, where it was held at 40,960. The mempool's own bound still holds.
A burst that arrives for over 4 s, faster than blocks carry it, is still taken for a flood once 40,960 wait.

**Test.** `TestABurstThatBlocksWillClearIsNoOverloadButAFloodIs`, in the throttle's model. Allowances of 5 and 6 s refused one or two payments after its burst of 4 s.
