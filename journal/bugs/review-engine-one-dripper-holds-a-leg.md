# One peer that dripped its answer held a leg for six minutes

**How it showed.** A second reader had the one honest server say `busy` for 20 s, beside a stranger that sent 12 MB of junk at 33 KB a second. The fetch failed 5 min 52 s after the server was free.

**Cause.** A peer that had failed was not asked again until every request had ended. That took 30 s at most, until [answers that flow got more time](peers-P2-legs-time-out-together.md).

**Fix.** While a request has been out for over 15 s, and nobody else is left, the peers that failed sooner than that are asked again, every 3 s.

**Test.** `TestAServerThatFailedIsAskedAgainWhileAStrangerDripsItsAnswer`, with a server that is busy and one that lacks the block at first.

**Cost.** A small request to each such peer every 3 s, for as long as the slow answer lasts.

**Tried against it.** The crowds on narrow lines, where honest answers are that slow.
Another reader played two drippers, beside which the block still came within 10 s, and three, which [held the fetch](review-engine-three-drippers-hold-a-fetch.md) for 5 min 52 s after the server was free.
