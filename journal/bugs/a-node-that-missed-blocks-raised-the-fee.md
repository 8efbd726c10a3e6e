# A node that missed blocks raised the suggested fee

**Seen** in [runs 32 and 33](../promises.md#run-32) of the promises, at a node whose consensus process was down, and at one on the old rules after the handoff.

**Cause.** Such a node still hears transfers, but not the blocks that carry them. Once 2,048 had piled up, it took them for a backlog.

**Fix.** `/v1/status` gives the minimum while the node has no lease, is on another plan, or has been out of touch for as long as a read would wait. In a stall that it can hear, the backlog is real, and counts.
The mempool also works the suggestion out again when a block ends the backlog, so that a node which has just caught up does not give the old one for a second.

The mempool's own figure is left alone meanwhile. It ranks transfers in an overload, and should not fall for one late block.
