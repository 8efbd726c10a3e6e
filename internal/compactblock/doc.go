// Package compactblock lets a block cross the network without the transfers that every pool already holds.
// Both layers use it: one for beacon blocks, and one for work blocks.
//
// The idea is Bitcoin's compact block relay (BIP 152), with its short ids salted by the block. It departs
// from that in prefilling no transfers, in asking several peers for what is missing, in letting a
// block be passed on before it is reconstructed, and in sending parity behind it (parity.go).
//
// A compact block has a [ledger.ShortID] in place of each transfer. Reconstruction has two halves. The [Filler], in the
// engine, copies the transfers from the mempool, and looks again while the rest arrive, since a block often overtakes its newest
// transfers. The [Exchange], in the process that heard of the block, meanwhile asks peers for what is left, a batch from each,
// beginning with the sender. It holds only the transfers that peers have sent it or asked it for.
// A peer answers with what it has, and sends the rest as it gets it. So a block that is passed on
// incomplete costs one round trip more in all, and not one at each hop.
//
// It promises that:
//   - Only a transfer with the right short id is taken, and only a body with the right hash is returned or kept.
//   - An engine that is absent delays nothing. One that is slow delays the block by [Config.Timeout] at most, and a peer
//     that is silent or lies delays one batch by as much. If little is missing, several others are asked after a third of that.
//   - A block that cannot be reconstructed costs a bounded number of looks and questions, and is then
//     forgotten. At most blocksMax are held at once.
//   - A peer is sent no more than twice a block's transfers, however often it asks. A host that is
//     no peer can only have had a block from its author, so it is sent only those that were offered.
package compactblock
