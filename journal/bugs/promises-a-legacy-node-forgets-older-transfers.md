# A legacy node offered the real chain only the newest 131,072 transfers of its shadow blocks

**How it showed.** Found by a developer, by reading, as what [an earlier fix](review-gossip-a-shadow-block-buries-a-transfer.md) left. An older transfer was lost if no upgraded node had taken it by then, as after a very busy cut (P23).

**Cause.** It offered only what it held in memory, and read each block once.

**Fix.** The rest are on disk already, in its blocks. Once it has had to leave one out, it goes down its chain again and again, and offers those that it does not hold, until a pass finds none that is live.
They go in a list of their own, so that they take no turn from the newer ones.

**Test.** `TestALegacyNodeOffersATransferFromUnderMoreThanItKeepsInMemory` in `txgossip`, and `TestALegacyNodeCanReadEachOfTheLastHoursBlocksBack` in `chain`.

**Cost.** Only on the old rules, and only past 131,072 live transfers, as after a busy handoff. The node then reads up to some 33,000 a second, holds up to 7 MB more, and offers 512 more ids a second.
A peer that has forgotten those fetches each once. All are by arithmetic. Offers are still bounded, so a crowd that cannot be offered within its life still expires.

**Tried against it.** On real processes, a legacy miner took 160,000 transfers while it was cut off. Before the fix 131,072 reached the real chain, and after it all did, within 130 s of the heal.
