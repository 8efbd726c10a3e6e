// Package peers is all that passes between consensus processes, apart from votes: gossiped blocks,
// and requests for a status, blocks by hash or range, era proofs and checkpoints.
//
// It promises that:
//   - a compact block is relayed without waiting for the engine, and only as its proposer sealed it;
//   - answering costs a bounded number of reads from the store and no signature check, so serving
//     others cannot hold up this node's votes;
//   - an answer is handed to the caller only if it has the shape that was asked for. A peer that
//     sends anything else is banned. Signatures are the caller's to check.
//
// Messages are SSZ, and messages.go has their fields:
//
//	beacon-blocks/2      gossip: a block with its payload, whole or compact
//	signs-of-life/1      gossip: a host's sign of life (rule 17)
//	beacon-status/1      the sender's own status, for the peer's
//	beacon-block/1       a hash and a height, for that block and its ancestors above the height
//	beacon-range/1       a height and a count, for blocks of the head chain and a finalization within them
//	beacon-eras/1        an era, for up to 8 era proofs from there
//	beacon-closings/1    the same without the sets
//	beacon-checkpoint/1  a height, for a finalized block above it, its proof and the registry
//
// A chain's oldest block is not served unless it follows genesis, since it may have come unchecked with a checkpoint.
package peers
