// Package compactblock lets a block cross the network without the transfers that every pool already holds.
// Both layers use it: one for beacon blocks, and one for work blocks.
//
// A short block has a [ledger.ShortID] in place of each transfer. Its receiver looks for them in its
// own pool, and looks again while the rest arrive, since a block often overtakes its newest
// transfers. Meanwhile it asks peers for what is left, a piece from each, beginning with the sender.
// A peer answers with what it has, and sends the rest as it gets it. So a block that is passed on
// unfilled costs one round trip more in all, and not one at each hop.
//
// It promises that:
//   - Only a transfer with the right tag is taken, and only a body with the right hash is returned or kept.
//   - A pool that is slow or absent delays nothing but its own answers, and a peer that is silent or
//     lies delays one piece by [Config.Patience].
//   - A block that cannot be filled costs a bounded number of looks and questions, and is then
//     forgotten. At most blocksMax are held at once.
//   - A peer is sent no more than twice a block's transfers, however often it asks. A host that is
//     no peer can only have had a block from its author, so it is sent only those that were offered.
package compactblock
