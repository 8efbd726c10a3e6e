# Strangers who kept changing their names held a fetch for as long as they liked

**How it showed.** Found by a fresh reviewer of catching up. The one honest server was busy for 20 s. Strangers in three subnets called under a new name every 6 s, answered nothing, and left after 12. Two minutes after the server was free, the node had no block.

**Cause.** A fetch asked every peer that it had not yet tried before it came back to a busy one, or gave up. There was always another.

**Fix.** A subnet takes part in one fetch only with the peers that it first had. And a round that others have drawn out is not a busy peer's last.

**Test.** `TestStrangersWhoKeepChangingTheirNamesDoNotHoldAFetch`, in the step `slow`. The node now has the blocks 4 s after the server is free, as without strangers.

**Cost.** An honest newcomer in the subnet of an earlier peer is asked only in the next fetch. A fetch from peers that are all busy lasts one round longer.

**Tried against it.** That test. Each further subnet can still add its own delay, once in each fetch.
