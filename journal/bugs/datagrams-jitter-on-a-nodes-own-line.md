# Jitter on a node's own line turned its datagrams off

**How it showed.** On a very busy machine, 5% of loss on CUBIC gave a p99 of 12 to 47 s. With the lab's new fault `jitter`, at a tenth of the delay and with reordering, it was 17.8 s.

**Cause.** One late datagram beside a few that had been overtaken counted as an overflow. And late datagrams on a quarter of the links counted as a queue on the host's line, for as long as they came.

**Fix.** An overflow must hold up every datagram for a while. Lateness is measured against what is usual on the link, and the second rule is deleted. [The measurements](../narrow-and-jittery-lines.md#jitter).

**Tests.** `TestALossyLinkWithJitterOfItsOwnIsProtectedAndStaysSo` and `TestNoLinksJitterKeepsTheHostsOtherLinksUnprotectedForLong` failed before.
The second replaces `TestOnlyAQueueOnTheHostsOwnLineKeepsItsOtherLinksUnprotectedForLong`, one of whose cases required the bug. `scenarios/lossy/jitter.toml` plays the whole, as root.
