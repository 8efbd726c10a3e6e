// Package peers is all that passes between consensus processes, apart from votes: gossiped blocks,
// and requests for a status, blocks by hash or range, era proofs and checkpoints.
//
// It promises that:
//   - a compact block is relayed without waiting for the engine, and only as its proposer sealed it;
//   - answering costs a bounded number of reads from the store and no signature check, so serving
//     others cannot hold up this node's votes;
//   - an answer is handed to the caller only if it has the shape that was asked for. A peer that
//     sends anything else is banned. Signatures are the caller's to check.
package peers
