// Package history gets from other nodes the old history that this one lacks, and says what disk history will need.
//
// A node that began from a snapshot holds only the hour before it. If it is an archive, it rebuilds the
// rest in the background, from its oldest block down to genesis, while it serves as usual. Any node can
// also borrow the proof that ties an old block to its own finalized one, to renew a receipt.
//
// It promises that:
//   - Nothing is taken on a peer's word. A block must have the hash that its child names, and a borrowed
//     proof must lead to the root in this node's finalized header.
//   - A host that sends a false block is banned, and one that is slow keeps only its share of the time.
//   - One answer is in memory at a time, and storing takes a fifth of the chain's time at most.
//   - Rebuilding goes on from where it was after a crash, and never makes the node say syncing.
//
// Its requests are old-blocks/1, for up to 256 blocks backwards from a hash, and ancestor-path/1, for the proof of an old block under a later one.
package history
