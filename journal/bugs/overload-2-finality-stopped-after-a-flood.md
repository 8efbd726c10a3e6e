# Finality stopped with all stake up, while few nodes held a backlog

**Seen** once in [the promises](../promises.md), for 25 s. A model that tested overloads repeated it with half of the stake off during a flood, and one that judged records with a large host that was cut off.
Finality stopped for 15 to 48 s.

**Causes.** The voters lacked most of each block, and asked for 512 transfers in a round trip. They gave up after 9 s, dropped what they had, and fetched the block whole at `serve_mbit_s`.
The room did not bind either. A proposer that lacked the backlog made a quick small block, which gave the next all the room. And a block that was rebuilt during its parent's slow round looked quick.

**Fix.** A node asks for all that is missing, keeps its progress, and gives its line to the oldest block. The consensus process answers from spare uplink, as the engine did.
The room starts small after a stall, and a quick small block no longer restores it during a backlog. [The measurements](../rebuilding-blocks.md).

**Tests.** `scenarios/virtual/outage-in-a-flood.toml`, those of `compactblock/line_test.go`, `TestQuickSmallBlocksRestoreTheRoomOnlyOnceNoBlockHasLatelyBeenFull`,
`TestABlockThatWasMadeDuringASlowRoundVouchesForNoLargerOne` and `TestAfterAStallOpenersGoWholeUntilOneIsFinalAndThenGrowSlowly`.

**Cost.** There is a new stream, `compact-request/2`. Peers can draw up to `serve_mbit_s_max` from the consensus process too. After a stall, blocks need seven quick rounds to reach 16,384.
