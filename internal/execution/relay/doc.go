// Package relay carries transfers from the node that took them to every pool.
//
// Messages cost far more than transfers do, so the relay works in beats: at
// most once every flushEvery it verifies all that has arrived as one batch, and
// sends each peer one message at most.
//
// The node that took a transfer sends it to all its peers. After that a node
// hears from only feedersMax of its peers, and asks the rest to be quiet. The
// receiver chooses, so nobody is left out by chance; and quiet must be asked
// for, so a lost request costs only duplicates.
//
// In a small network it also goes straight to the coming proposers, who ask for that.
//
// It promises that:
//   - Only a transfer that the pool has verified and taken is passed on, and
//     a peer that sends one with a bad signature is banned.
//   - A duplicate costs one hash and one look-up, and a peer that sends many
//     transfers which the pool refuses goes unheard for a while.
//   - A peer that joins is sent what the pool holds, so that what was taken
//     during a partition crosses it when it heals.
//   - A legacy node also sends a new peer its clients' recent transfers. Its
//     own pool lets go of them when they enter a shadow block.
//   - Memory is bounded: when the pool is slow, senders are made to wait.
package relay
