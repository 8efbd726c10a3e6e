# One peer's jitter kept all of a host's links on TCP

**How it showed.** A model that tested the datagrams gave one of a host's eleven peers 80 ms of jitter, and another link 5% of loss. That link was never protected, and its messages took up to 2.7 s. Without the jitter they took under 0.37 s. A caller could do the same on purpose, by misdating its datagrams.

**Cause.** A late datagram on any link was taken for a queue on the host's own line. The lab's links have no jitter, so no rehearsal showed it.

**Fix.** A late datagram always holds back its own link. It holds back the others as before if over a quarter of the dialled links, and two at least, had one in the last minute.
Otherwise each dialled link may hold them back for 9 s, and then for a twentieth of the time. All callers share one such allowance.

**Tests.** `TestOnlyAQueueOnTheHostsOwnLineKeepsItsOtherLinksUnprotectedForLong`, whose first form failed in three cases before, and `TestALossJustAfterAQueueOnAnotherLinkProtectsNothing`.

**Wrong guesses.** Two simpler rules passed their tests, and were worse on full lines: `clean-12` of `experiments/datagrams`, on the kernel's TCP. The machine had a load of 26 to 113 on 32 cores, so the waits say little.

| Rule | Against the old rule |
|---|---|
| Only a quarter of the links, within 3 s | A p99 of 6.3 s against 3.7, and 8,475 packets overflowed against 723. One run each, in turn |
| Only the allowances | 11.6 and 6.3 s against 3.8, in turn. In six shorter pairs side by side, 20 alarms against 1 |
| **Both** | In three such pairs, no alarm against 1. The p99 was 16.9, 8.4 and 23.6 s against 36.9, 18.2 and 19.1 |

**Left.** A host with jitter on its own line, or to three of eight chosen peers, still takes that for a queue. No rehearsal has links with jitter. [Both were mended later](datagrams-jitter-on-a-nodes-own-line.md).
