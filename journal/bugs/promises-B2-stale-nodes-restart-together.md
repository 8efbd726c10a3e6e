# Stale nodes that restarted together served an old mined head

**How it showed.** Four nodes came back and reached only each other. After 3 s they served a head that was 36 blocks old, even after the handoff.

**Cause.** Three level peers vouched for any head, and a file with no threshold asked for no lease.

**Fix.** [Peers never vouch](heads-K11-engines-vouch-for-each-other.md), and [a lease is needed from the beacon genesis on](heads-K13-missed-file.md).

**Test.** The row "the miners have quit" of `TestWhenANodeBeginsToServeAMinedHead`, and `TestANodeThatMissedThePlanNeedsTheLeaseOnceItsChosenPeersHaveSettled`, in `catchup`.

**Cost.** As there.

**Tried against it.** The outside check's own reproduction. A second reader found that one of them could [mine itself a fresh head](review-heads-returner-mines-its-own-head.md).
