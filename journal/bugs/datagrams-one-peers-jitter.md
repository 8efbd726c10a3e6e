# One peer's jitter kept all of a host's links on TCP

**How it showed.** A model that tested the datagrams gave one of a host's eleven peers 80 ms of jitter, and another link 5% of loss. That link was never protected, and its messages took up to 2.7 s. Without the jitter they took under 0.37 s. A caller could do the same on purpose, by misdating its datagrams.

**Cause.** A late datagram on any link was taken for a queue on the host's own line. The lab's links have no jitter, so no rehearsal showed it.

**Fix.** A late datagram holds back its own link. It holds back the others only if over a quarter of the dialled links, and two at least, had one within 3 s.

**Test.** `TestOnlyAQueueOnTheHostsOwnLineKeepsItsOtherLinksFromBeingProtected`, of which three cases failed before.

**Left.** A host with jitter on its own line, or to three of eight chosen peers, still takes that for a queue.
