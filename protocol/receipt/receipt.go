// Package receipt proves the outcome of a transfer to someone who runs no node.
//
// A receipt is a chain of commitments from the transfer up to the signatures of two thirds of the stake:
//
//	id and outcome -> its block -> a finalized payload -> a beacon header -> a finalization
//
// Every payload commits to all its ancestors, so a transfer that was mined before the handoff has
// the same kind of receipt. A shadow block is the ancestor of no finalized payload, so it has none.
//
// [Check] needs only the validator set of the receipt's era, and a [Verifier] finds that set from
// the network file or a trusted checkpoint. Neither trusts the node that served anything.
// docs/receipts.md has the byte layouts.
package receipt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// ErrInvalid marks a receipt that proves nothing. Any other error means that it could not be checked.
var ErrInvalid = errors.New("invalid receipt")

// Proof is the content of [rest.Receipt.Proof].
type Proof struct {
	Index uint32        // The transfer's place in Block.
	Block ledger.Header // Holds the transfer.
	Final ledger.Header // The payload that Finality makes final: Block, or a descendant.

	OutcomePath  []wire.Hash `ssz-max:"32"` // From the outcome to Block.OutcomesRoot.
	AncestorPath []wire.Hash `ssz-max:"64"` // From Block to Final.AncestorsRoot; empty if they are one.
	Finality     beacon.FinalityProof
}

// New assembles the receipt of a transfer.
func New(chainID wire.Hash, transfer *ledger.Transfer, outcome ledger.Outcome, proof *Proof) *rest.Receipt {
	return &rest.Receipt{
		ChainID: chainID, ID: transfer.ID(chainID), Transfer: *transfer, Outcome: outcome,
		Block: finalizedRef(&proof.Block), Era: uint64(proof.Finality.Era()), Proof: wire.MustMarshal(proof),
	}
}

func finalizedRef(h *ledger.Header) rest.BlockRef {
	return rest.BlockRef{View: rest.ViewFinalized, Height: h.Height, Hash: h.Hash(), TimeMs: h.TimeMs}
}

// Check verifies every field of a receipt against the validators of its era. If it passes, the
// transfer is final with the outcome r.Outcome, which may be that it was declined.
func Check(chainID wire.Hash, beaconID beacon.ID, validators *beacon.Committee, r *rest.Receipt) error {
	proof, err := open(chainID, r)
	if err == nil {
		err = beacon.NewChecker(beaconID).Finality(validators, &proof.Finality)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// open decodes a receipt's proof, and makes every check that needs no validator set.
func open(chainID wire.Hash, r *rest.Receipt) (*Proof, error) {
	if r.ChainID != chainID {
		return nil, fmt.Errorf("it is for chain %s, not %s", r.ChainID.Short(), chainID.Short())
	}
	if r.Transfer.Check() != nil || r.Transfer.ID(chainID) != r.ID || !r.Transfer.Verify(r.ID) {
		return nil, errors.New("its transfer is not the signed transfer with that id")
	}
	var p Proof
	if err := wire.Unmarshal(r.Proof, &p); err != nil {
		return nil, err
	}
	if !slices.Equal(wire.MustMarshal(&p), r.Proof) {
		return nil, errors.New("its proof is not in the one encoding that is allowed")
	}
	leaf := ledger.OutcomeLeaf(r.ID, r.Outcome)
	switch {
	case !merkle.Verify(p.Block.OutcomesRoot, leaf, uint64(p.Index), uint64(p.Block.TransferCount), p.OutcomePath):
		return nil, errors.New("its block does not hold that transfer with that outcome")
	case r.Block != finalizedRef(&p.Block) || r.Era != uint64(p.Finality.Era()):
		return nil, errors.New("it names another block or era than its proof does")
	case !p.descends():
		return nil, errors.New("its block is not an ancestor of the finalized block")
	case p.Finality.Final().Payload != p.Final.Hash():
		return nil, errors.New("its finalization is of another block")
	}
	return &p, nil
}

func (p *Proof) descends() bool {
	if p.Block == p.Final {
		return len(p.AncestorPath) == 0
	}
	return merkle.Verify(p.Final.AncestorsRoot, ledger.AncestorLeaf(p.Block.Hash()), p.Block.Height, p.Final.Height, p.AncestorPath)
}
