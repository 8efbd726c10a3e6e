# What version 3's bundles broke around them

**Blocks that the first release cannot decode were passed on.** Decoders took bundles and 65,536 entries under every version, and blocks are relayed before they are executed. The first release bans whoever
sends it such bytes, so one miner or proposer could have cut its nodes off from upgraded ones. A body that its header's version cannot encode is now no body of that header, and a beacon block is held to its era's
version before it is relayed. Only what the first release cannot decode is refused so early. It relays every other invalid block itself, and must not be blamed for that.

**The first bundle cut a legacy miner off.** In the rolling upgrade, the first release's engine banned all six of its peers within 0.4 s, each for relaying a bundle, and then refused its clients' transfers.
A host now lists a protocol, `bundles/1`, to say that it decodes them. Its status could have said so too, but lags, and a proposer that gathers transfers sends none.

**Catching up counted transfers, and not their weight.** Four blocks with 11,700 bundles of 4 kB made one answer of 47.9 MB, where the limit is 46.1, so no peer could send it. Eight legs of such answers would also have been in memory at once.
To end answers by their bytes would have mended only the first, since legs are planned from headers. So a payload's unused `Nonce` now gives its weight beyond its count, and the header's format stays.
A leg's answer is also refused if it is longer than its headers allow. The consensus layer's ranges are not: they are asked for without headers, and may have 24 MiB under every version, where they had 8.

**The counters' names were 24 bytes,** until [a fourth remedy](../counted-feeds.md) ended this. An account whose key begins with a counter's name, and that holds 1, is taken for the counter, and a draft then has one row twice. Three remedies were weighed.

| Remedy | Why not yet |
|---|---|
| Numbers of 4 bytes, with two counters for a sale | The work rises only from 2^92 to 2^108 |
| A tag in each name, and no transfer to a key that has the tag | It ends the confusion. But the rest of the name is shorter, so another account could come between an account and its counter, and rows from before version 3 could have the tag |
| One map of rows in a draft, with each counter found by a scan of it | It makes a collision harmless, at a cost for every transfer, in code that no real chain would ever run |

**Under faults,** the lab's load now has [a share of bundles](../../docs/rehearsals.md), and its checker replays their steps by a model of its own. `scenarios/found/bundles.toml` plays them through a power loss, a cut and a wiped disk,
and the rolling upgrade sends them from the moment that the first node is under version 3.
