# Four nodes that were cut off together served their old mined head

**How it showed.** A site with four nodes and no miner lost its uplink, and was still serving 100 s later.

**Cause.** Three level peers vouched for any head.

**Fix.** [Peers never vouch](heads-K11-engines-vouch-for-each-other.md).

**Test.** As there, and the row "the miners quit, and peers stand by" of `TestWhenANodeStopsServingAMinedHead`.

**Cost.** As there.

**Tried against it.** The outside check's own reproduction.
