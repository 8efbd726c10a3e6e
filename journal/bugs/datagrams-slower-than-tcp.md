# A link could keep to the worse of its two carriers

**How it showed.** A model that tested the datagrams found it both ways, on links of 300 ms.

| | Slowest message, before | After |
|---|---|---|
| TCP is clean, and half of the datagrams are dropped, or only the large ones | 1.35 s, for as long as that lasted | Under 0.37 s |
| Datagrams are clean, and TCP is still waiting to repeat a packet | 1.75 s, each time the link went back to it | Under 0.37 s |

The second also failed `TestLossDelaysNothingOnceItIsNoticedAndTheLinkReturnsToTCPAfterIt`, in 3 runs of 200.

**Cause.** Only gaps among the datagrams chose the carrier. Neither end knew whether the chosen one was getting through.

**Fix.** Each end now reports both. One that has lost 10 of the last 64 datagrams says so, and TCP then carries everything too. Probes say how far TCP has got, and a link stays protected while that stands still.

**Tests.** `TestALinkThatLosesOnlyDatagramsIsNoSlowerThanTCP` and `TestALinkDoesNotReturnToATCPThatIsStillStalled` failed before.
The older test wanted messages on time and on TCP within 15 s, which nothing can do while TCP is stalled. Its 15 s now begin when TCP has caught up, and messages must be on time meanwhile. It then passed 600 runs of 600.
