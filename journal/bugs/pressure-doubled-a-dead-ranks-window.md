# A backup on a busy machine gave each dead rank 2 s

**Found** by a model that read the log of slow blocks after [a run on 400 nodes](../where-the-time-goes.md#400-nodes-in-packets-of-1500-bytes).

**Seen.** When a fifth of the stake died, no block came for 4.75 s, though only two ranks were dead. That round was the run's p99, of 7.5 s.

**Cause.** An engine that was short of processor time reported that as links that stall for 500 ms, which adds a second to every window and turns off [the rule for ranks that have just died](tail-1-dead-ranks-cost-a-second-each.md).
A prompt quorum overruled a node's slow engine, but not its stalled links. And pressure ends only after ten easy seconds, so it outlasts its cause.

That run did not log such reports, so this is inferred from the windows' exact length. The next did: on 3,200 nodes, 3,731 of 3,864 reports of stalled links were of exactly 500 ms.
Our first guess was that the relay took TCP's slow start for loss.

**Fix.** The engine reports the two apart, and a prompt quorum overrules pressure. Such a node still keeps to the slowest pace.

**Cost.** None that we could see where all nodes starve. A cut of `tight-handoff`, with 21 nodes on two cores of a busy machine, had p99s of 11.5, 9.2, 33 and 10.0 s, against 11.6, 9.4, 42 and 8.4 s on the same cores without it.

**Test.** `TestABackupOnFullProcessorsWaitsLongerForADeadRankOnlyIfTheQuorumIsSlowToo`.
