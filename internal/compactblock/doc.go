// Package compactblock lets a block cross the network without the transfers that every pool already holds.
// Both layers use it: one for beacon blocks, and one for work blocks.
//
// The idea is Bitcoin's compact block relay (BIP 152), with its short ids salted by the block. It departs
// from that in prefilling no transfers, in asking several peers for what is missing, in letting a
// block be passed on before it is reconstructed, and in sending parity behind it (parity.go).
//
// A compact block has a [ledger.ShortID] in place of each transfer. Reconstruction has two halves. The [Filler], in the
// engine, copies the transfers from the mempool, and looks again while the rest arrive, since a block often overtakes its newest
// transfers. The [Exchange], in the process that heard of the block, meanwhile asks peers for all that is left, a share from each,
// beginning with the sender. Older blocks have the first claim on the line (budget.go).
// It holds only the transfers that peers have sent it or asked it for.
// A peer answers with what it has, and sends the rest as it gets it. So a block that is passed on
// incomplete costs one round trip more in all, and not one at each hop.
//
// It promises that:
//   - Only a transfer with the right short id is taken, and only a body with the right hash is returned or kept.
//   - An engine that is absent delays nothing. One that is slow delays the block by [Config.Timeout] at most, and a peer
//     that is silent or lies delays its share by as much. Others are asked after a third of that, if little is missing or they have sent their own.
//     While answers keep coming twice, they are asked so early only for 32 transfers or fewer (budget.go).
//   - A block that cannot be reconstructed costs a bounded number of looks and questions, and is then
//     forgotten. One that gains 340 transfers a second is never given up. At most blocksMax are held at once.
//   - A peer is sent no more than twice a block's transfers, however often it asks. A host that is
//     no peer can only have had a block from its author, so it is sent only those that were offered.
//
// Both layers speak the same streams:
//
//	compact-request/2   a ledger block's hash, and up to 8,192 places in it
//	compact-request/1   the same with up to 512, for peers that lack the other
//	compact-response/1  that hash, and up to 512 transfers
//	compact-parity/2    that hash, and one part of an erasure code over the block's transfers (code.go)
//
// A beacon block's short ids are sealed by a second signature of its proposer, so it is passed on at once, and false ones earn a ban. Nothing
// vouches for a work block's, so it is passed on only once reconstructed. A wrong transfer is no ground for a ban, since the ids may be what is false.
//
// # Limits
//
//   - Whoever is first with a block and then answers no question delays it by 500 ms, at a node whose mempool lacks some of it, and by more if it
//     lacks over a thousand. A payer can arrange that, by paying for transfers that it gives only to the proposer.
//   - If mempools differed for good, every block would come late. Finality would go on, but a backlog at 20 Mbit/s would not clear.
//   - A proposer can give its transfers, or its true short ids, to only some nodes. The rest fetch the block once it is certified or built on.
//     By sending them 700 transfers a second, or half of that in vain through other peers, it can put that off for 6 s,
//     and with it the questions for later blocks that lack over 512.
//   - A peer can find a transfer with a wanted short id of a full block in about 2^34 hashes. The block is then fetched whole.
//   - Peers in ten subnets that copy a work block under false short ids can crowd it out. It is then fetched whole, and not relayed.
package compactblock
