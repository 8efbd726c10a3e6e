// Package store keeps the beacon chain on disk: blocks with their payloads, the proofs of
// finality and of each era's end, the registry at a finalized block, what the validators have signed, and
// evidence that waits for a block. A large payload that the engine filled or built is stored blinded: see [Link].
//
// It promises that:
//   - writes reach the disk in the order made, and [Store.Sync] returns only once all earlier ones
//     have. So a crash leaves some prefix of them, and never a finalization without its blocks;
//   - at or below the finalized height it holds only the finalized chain, without gaps from
//     [Store.Oldest] up;
//   - a disk error or an impossible record stops the process. No method returns one, because no
//     caller could go on safely.
//
// Blocks are keyed by height, so they are written in nearly sorted order, read back as ranges, and
// pruned as ranges.
//
// It keeps the last 2,048 finalized blocks and every era proof, whatever the history setting: the ledger's history is the engine's.
package store
