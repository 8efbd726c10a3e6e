# A returning fifth slowed everyone

**Found by** a rehearsal of the switch day on 400 real nodes. For ten seconds after a dead fifth of the stake restarted, payments at other nodes waited over 6 s.

**Cause.** A returner had its places back as soon as it could be dialled: as an upstream peer in the relay, and as its group's aggregator and hub. It could fill neither until it had caught up.
Fifteen seconds later, every node dropped its stand-in peers at once.

**Fix.** Whoever stood in carries on, and they leave at different times. [when-a-fifth-returns](../when-a-fifth-returns.md) has the figures.

**Tests.** `TestEagerPeersThatNewcomersDisplaceGoOneAtATime`, `TestASpareServesUntilTheHostThatItStoodInForHasVotedForAWhile`, `TestGroupsTakeTheirAggregatorsBackOneAtATime`
and `TestHostsWhosePeersReturnTogetherDropTheirStandInsAtDifferentTimes`.
