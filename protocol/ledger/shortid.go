package ledger

import (
	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ShortID stands for one signed transfer in one block, for a node that probably has the transfer already.
// Two of a full block and a full pool share a short id once in about 90,000 blocks, so only the header's
// BodyHash can show that the right ones were found.
type ShortID [6]byte

// ShortIDOf covers the signature, which the id does not. The block's hash is the salt: it depends on
// every transfer in the block, so nobody can make two that collide before it is too late.
func ShortIDOf(block, id wire.Hash, signature *Signature) ShortID {
	sum := wire.Sum("larchmont/short-id/v1", block[:], id[:], signature[:])
	return ShortID(sum[:])
}

// ShortIDs returns the short ids of the block's transfers, in order.
func (b *Block) ShortIDs(chainID wire.Hash) []ShortID {
	return ShortIDsOf(chainID, b.Header.Hash(), b.Body.Transfers)
}

// ShortIDsOf returns those that some transfers would have in a block.
func ShortIDsOf(chainID, block wire.Hash, transfers []Transfer) []ShortID {
	return parallel.Map(len(transfers), func(i int) ShortID { return ShortIDOf(block, transfers[i].ID(chainID), &transfers[i].Signature) })
}

// Search names some transfers of a block.
type Search struct {
	Header   Header
	ShortIDs []ShortID `ssz-max:"65536"`
}
