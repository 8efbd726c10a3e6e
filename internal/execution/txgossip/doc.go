// Package txgossip carries transfers from the node that took them to every mempool.
//
// Messages cost far more than transfers do, so it works in beats: at
// most once every beatEvery it verifies all that has arrived as one batch, and
// sends each peer one message at most.
//
// Package plumtree decides what goes over which link. This one gives it sockets, a
// clock and the pool, and asks around for transfers when the node is about to propose.
//
// It promises that:
//   - Only a transfer that the pool has verified and taken is passed on, and
//     the peer that first sends one with a bad signature is banned.
//   - A duplicate costs one hash and one look-up, and a peer that sends many transfers that are
//     long expired or included, or names many payers who have no money, goes unheard for a while.
//   - What stays out of blocks is offered to every peer again, so that what was taken
//     during a partition crosses it when it heals. A peer is sent only what it lacks (offer.go).
//   - A node that is behind takes up no offer, and makes none from its pool.
//   - A legacy node's pool lets go of transfers when they enter a shadow block. So it sends a new peer its
//     clients' recent ones, and keeps offering what its blocks hold to peers that have handed off (shadow.go).
//   - Memory is bounded: when the pool is slow, senders are made to wait.
package txgossip
