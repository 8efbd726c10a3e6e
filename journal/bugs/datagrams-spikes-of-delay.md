# Spikes of delay keep a lossy link on TCP (open)

**Found** by a model that read [the fix for jitter](datagrams-jitter-on-a-nodes-own-line.md). If one datagram in five or ten is 80 ms late and the rest are prompt, a link that loses packets gets no datagrams. With 30% of loss on TCP a message then took 21 to 82 s in virtual time, against 0.35.
On real nodes with 5% of loss, and spikes of 100 ms for a twelfth of the time, the p99 was 7.5 and 7.6 s, against 4.55 with even jitter.

**Cause.** A datagram is late beyond three times its link's mean delay, which each such spike is. A late datagram shows a queue, and a loss within 3 to 9 s of a queue protects no link.

**Not fixed.** Sparse probes see a full line whose queue comes and goes in just the same way. To ignore late datagrams [took that line's p99 from 4 to 9 s](../narrow-and-jittery-lines.md#jitter).
Spikes that have recurred for 16 s could count as usual, but so then would a line that is always nearly full. That was not tried.

**Test.** `TestKnownIssueALossyLinkWhoseDelayHasSpikesStaysOnTCP`.
