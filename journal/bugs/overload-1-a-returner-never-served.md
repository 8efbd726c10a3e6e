# A node that restarted under load said `syncing` until the load ended

**Found** by a model that tested overloads. Four nodes carried 6,000 payments a second with waits of 2 to 3 s. One was off for 26 s, and never served again, which broke `labelled`.

**Cause.** A node that lacked finalized blocks *lagged*, and so left the relay. With an empty mempool it asked each peer for 512 transfers in a round trip.
Each block was then whole long after it was final, so the node went on lacking finalized blocks.

**Fix.** Only a node that is far behind leaves the relay, and a node asks for all that it lacks at once. [The measurements](../rebuilding-blocks.md).

**Tests.** `scenarios/virtual/return-under-load.toml`, and `TestAFullBlockThatOnlyOnePeerHoldsComesInAFewRoundTrips`.

**What is left.** On a narrow line with long round trips, [stale relay](../rebuilding-blocks.md#what-stands-in-the-way) still kept a paused node out, until [a later fix](overload-3-a-paused-node-on-a-narrow-line.md).
