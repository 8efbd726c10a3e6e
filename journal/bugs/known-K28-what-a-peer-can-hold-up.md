# A peer could hold the one pursuit again and again, and choose its subnet behind a proxy

**How it showed.** By reading, as four things that [a review](../review-peer.md) left open. Two are bugs, and tests now show them.

**Cause.** A pursuit that ended well cleared its lead's rests, and a liar can end one well after dripping one true block. The next lead was then drawn by lot again, so four
hostile chosen peers could keep an honest one waiting 45 s at a time. Behind `proxy`, a dialled host's subnet came from the store of addresses, in which that host can replace its own.

**Fix.** Among chosen peers, and among callers, the subnet that has least lately led a pursuit goes first. A caller's fruitless pursuit makes way for a chosen peer after 8 slots.
A connection's subnet is fixed when it is made, from the address that was dialled.

The other two are no bugs, by reading:

- *Dripped ranges and chunks.* A peer that is not raced sends true data at a least rate, so the fetch ends. Dripped ranges still come at twice the pace of the chain at its peak
  (`TestPeersThatDripTrueRangesDoNotHoldAPullToTheirPace`). Dripped chunks make a snapshot take several times as long, which was not played.
- *Five of eight upstream peers.* The other three are always chosen ones (`TestCallersCannotBeAllTheUpstreamPeers`), and one honest upstream peer is enough. If all three are hostile too,
  transfers still come when they are offered again, within 20 s, or gathered. None is lost.

**Test.** `TestPeersThatClaimToBeAheadTakeTurnsAtThePursuit`, `TestACallersFruitlessPursuitMakesWayForAChosenPeerOnceItsPatienceEnds` and `TestAHostThatWasDialledThroughTheProxyCannotChooseItsSubnet`.

**Cost.** On a narrow line, a large answer from a caller can be cut short in favour of a chosen peer.

**Tried against it.** The planner's seeded model. A first version sent back only those who had been slow. By reading, a liar that kept just under that could then have gone first for ever.
Four hostile chosen peers can still have 45 s each between two turns of an honest one.
A second reader found that taking turns let [a liar undo a narrowed pursuit](review-net-a-liar-widens-a-pursuit.md), which is mended.
Another found that the proxy's test passed even if every host counted as the proxy's own subnet, and added `TestAHostThatWasDialledThroughTheProxyCountsAsTheAddressDialledAndNotAsTheProxy`. The fix holds. The rest was only read.
