# A sole server could drip a snapshot without end

**How it showed.** At a chunk in five minutes, a node was still fetching after an hour beside an honest peer that offered a newer snapshot.

**Cause.** One chunk wiped out all failures, and any gain renewed the node's patience.

**Fix.** A snapshot is left once it has taken two minutes longer than it would at 1 Mbit/s, if a peer that does not offer it offers a newer one. Those who offered it lose their credit.
Each next snapshot is allowed twice as long, so a node whose own line is slow still ends one. A node that began from `trusted_block` replays instead.

**Test.** `TestADrippedSnapshotIsLeftForOneThatHonestPeersOffer`, at a chunk in five minutes and at one in 25 s. The node catches up in three minutes.

**Cost.** An honest fetch at under 1 Mbit/s can start again a few times.

**Tried against it.** `TestASlowSnapshotEndsThoughAStrangerOffersANewerOne`. A first draft counted failures, and by arithmetic let two chunks a minute hold a fetch of 2 GB for 17 hours.
A second reader played a server at just over 1 Mbit/s, which was not left. [A probe](return-K25b-a-sole-server-at-one-mbit.md) now ends that.
`scenarios/long/slow-snapshot.toml`, an honest fetch of 1.6 GB at 2 Mbit/s with a power cut, still passes in virtual time.
