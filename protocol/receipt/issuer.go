package receipt

import (
	"encoding/binary"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Issuer makes the receipts of one block's transfers. They differ only in the transfer and its path, so all
// the rest is encoded once. It is safe for concurrent use.
type Issuer struct {
	shared rest.Receipt // Its proof has index 0 and an empty path.
	// pathAt is where the fixed part of a [Proof] ends, with the offset of the block's proof.
	pathAt int
}

// NewIssuer returns the issuer for the block that a proof makes final.
func NewIssuer(chainID wire.Hash, final *BlockProof) *Issuer {
	shared := New(chainID, new(ledger.Transfer), "", &Proof{BlockProof: *final})
	return &Issuer{shared: *shared, pathAt: len(shared.Proof) - wire.MustSize(final)}
}

// Issue returns what [New] would for the transfer at that index of the block.
func (i *Issuer) Issue(id wire.Hash, transfer *ledger.Transfer, outcome rest.Outcome, index uint32, path []wire.Hash) *rest.Receipt {
	proof := append(make([]byte, 0, len(i.shared.Proof)+len(path)*len(id)), i.shared.Proof[:i.pathAt]...)
	for _, sibling := range path {
		proof = append(proof, sibling[:]...)
	}
	binary.LittleEndian.PutUint32(proof, index)
	binary.LittleEndian.PutUint32(proof[i.pathAt-4:], uint32(len(proof)))
	r := i.shared
	r.ID, r.Transfer, r.Outcome, r.Proof = id, *transfer, outcome, append(proof, i.shared.Proof[i.pathAt:]...)
	return &r
}
