// Package txgossip carries transfers from the node that took them to every mempool.
//
// Messages cost far more than transfers do, so it works in beats: at each it
// verifies all that has arrived as one batch, and sends each peer one message. Under a heavy
// load batches go to the pool as they fill, several at a time (judge.go).
//
// Package plumtree decides what goes over which link. This one gives it sockets, a
// clock and the pool, and asks around for transfers when the node is about to propose.
//
// It promises that:
//   - Only a transfer that the pool has verified and taken is passed on, and
//     the peer that first sends one with a bad signature is banned.
//   - A duplicate costs one hash and one look-up, and a peer that sends many transfers that are
//     long expired or included, or names many payers who have no money, goes unheard for a while.
//   - What stays out of blocks is offered again, so that what was taken during a partition crosses it when it
//     heals. A peer is sent only what it lacks, and the offers of one second have a fixed bound (offer.go).
//   - The pool is told which of its clients' transfers a peer holds too, about a round trip after their push (holders.go).
//   - A node that is behind takes up no offer, and makes none. One that is far behind takes no transfers at all.
//   - A node on a shadow chain offers its clients' transfers to the real one until they expire, whatever its own
//     blocks hold, and passes on the offers of its neighbours.
//   - Blocks come first on a node that is short of processor time, or in an overloaded network. Beats are then
//     longer, and wait up to a second for the work on a block.
//   - Memory is bounded: when the pool is slow, senders are made to wait.
//
// # Streams
//
//	transfers/3        up to 1,024 transfers, with announcements, pulls and routes; plumtree/message.go has the format
//	transfer-offers/1  up to 1,024 ids of transfers that the sender holds; the last may be a marker, which asks for an answer
//	transfer-wants/1   those of them that the receiver lacks
//	gather/2           the time of a coming proposal, which asks for transfers; with the top bit set, only for clients'
//	hub-subscribe/1    nothing; asks a hub to push, for 20 s, the transfers that it hears at first hand
//	bundles/1          nothing; nodes of the second release push bundles only to a host that lists it
//
// # Limits
//
//   - Origins and hops are not signed. Peers that lie about them cannot stop a transfer, but can make it come by pull, and can bring back the
//     copies of a flood (journal/transfer-relay.md). The first 3 s or so of a new origin's transfers are flooded too.
//   - An origin's number shows which transfers entered at the same node, until that node restarts.
//   - What a node alone holds after a cut leaves it at 1,024 transfers a second, unless they would then expire or wait over 40 s, and at one a block
//     if each pays the next one's fee.
//   - That a peer holds a transfer is that peer's word.
package txgossip
