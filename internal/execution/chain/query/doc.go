// Package query answers every question about the chain: balances, transfers, blocks, feeds, receipts,
// and whether the node is syncing.
//
// # Promises
//
//   - A query holds no lock that a block needs, and waits for no execution or sync of the disk. After each
//     change the writer publishes a [Moment], which is immutable and includes a Pebble snapshot. A query
//     reads one moment from start to end, however long it takes and whatever is committed meanwhile.
//   - Every answer names its block. None is called head unless [Status].Syncing is zero, and a
//     transfer is called expired only by a node that holds every block that could have included it.
//   - That rests on a lease, which outlasts a cut by up to 16 s. Whoever tells a client about now asks [Reader.Recency] too.
//
// Blocks and headers that are returned are shared, and nobody may change them.
//
// # When the node says syncing
//
// docs/handoff.md, "Head or syncing", gives the reasons, and status.go decides. The last hour begins an hour's work before the threshold, or when a
// block is pinned. The node serves no head, and takes no transfers, while it:
//   - is halted, is in a long reorg, is filling in the hour before a snapshot, or is fetching a finalized block or an overruling's chain;
//   - is below the deposit block, or has nothing final and has seen no payload 8 slots after its terminal block;
//   - has a mined head that is dated ahead (for genesis, by over a day);
//   - has no terminal block, and is out of touch, or is within 14 s of a clock jump or of a pause of over 5 s;
//   - has no terminal block and no quorum's lease, and may have missed the handoff;
//   - has no lease, from the last hour or from 8 slots after the beacon genesis, unless that is deserted and blocks are being mined;
//   - has not caught up since it started or, from the last hour on, has neither rejoined nor heard of a stall;
//   - is on the old rules, is past a signed plan, and has no upgraded peer.
//
// It serves no head, but takes transfers, while it:
//   - is on the old rules, and is past a signed plan, or most of its chosen peers have handed off;
//   - has no terminal block, and doubts its mined head (catchup/standing.go);
//   - has a stalled lease, from the last hour on.
//
// A node has caught up when it is in touch, and has the height that its file "finalized" records. A home whose file has a height never mines again.
// A new home may be an old node that has lost everything, so it has caught up only once it can serve a head: not on the old rules, and from the last
// hour on, with a quorum behind it. A node has rejoined once finality has reached a head that a quorum vouched for since its start.
package query
