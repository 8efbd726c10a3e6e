// Package receipt proves the outcome of a transfer to someone who runs no node.
//
// A receipt is a chain of commitments from the transfer up to the signatures of two thirds of the stake:
//
//	id and outcome -> its block -> a finalized payload -> a beacon header -> a finalization
//
// A transfer that expired is in no block. Its receipt begins instead with a [ledger.Gap], in which
// the transfer would lie if any block had included it.
//
// Every payload commits to all its ancestors, so a transfer that was mined before the handoff has
// the same kind of receipt. A shadow block is the ancestor of no finalized payload, so it has none.
//
// A [Verifier] follows the validators from the network file or a trusted checkpoint, and takes the
// word of the newest set only. It trusts no node. docs/receipts.md has the byte layouts.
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

// ErrInvalid marks a receipt that is false, so whoever gave it is lying. Any other error means that
// it could not be checked. No error says anything about the transfer.
var ErrInvalid = errors.New("invalid receipt")

func invalid(cause error) error { return fmt.Errorf("%w: %w", ErrInvalid, cause) }

// Proof is the content of [rest.Receipt.Proof].
type Proof struct {
	Index uint32      // The transfer's place in the block; for an expiry, the gap's.
	Gap   ledger.Gap  // Zero unless the transfer expired.
	Path  []wire.Hash `ssz-max:"32"` // From the outcome to the block's OutcomesRoot, or from the gap to its Expiries.

	BlockProof BlockProof
}

// BlockProof shows that a block is final.
type BlockProof struct {
	Block    ledger.Header
	Ancestry Ancestry
}

// Ancestry ties some block to a finalization. It is the part of a receipt that ages, and any node can give a new one.
type Ancestry struct {
	Final    ledger.Header // The payload that Finality makes final: the block, or a descendant.
	Path     []wire.Hash   `ssz-max:"64"` // From the block to Final.AncestorsRoot; empty if they are one.
	Finality beacon.FinalityProof
}

// Proved is a receipt that a [Verifier] has accepted. Its Outcome is final, and need not be that the money moved.
type Proved struct {
	rest.Receipt
	// Index is the transfer's place in its block. It means nothing for an expiry.
	Index uint32 `json:"-"`
}

// New assembles the receipt of a transfer.
func New(chainID wire.Hash, transfer *ledger.Transfer, outcome rest.Outcome, proof *Proof) *rest.Receipt {
	return &rest.Receipt{
		ChainID: chainID, ID: transfer.ID(chainID), Transfer: *transfer, Outcome: outcome,
		Block: finalizedRef(&proof.BlockProof.Block), Era: uint64(proof.BlockProof.Ancestry.Finality.Era()),
		Proof: wire.MustMarshal(proof),
	}
}

func finalizedRef(h *ledger.Header) rest.BlockRef {
	return rest.BlockRef{View: rest.ViewFinalized, Height: h.Height, Hash: h.Hash(), TimeMs: h.TimeMs}
}

// CheckUnsigned makes every check on the receipt of a transfer that needs no network file. It finds
// a careless forgery, but proves nothing: the chain and the validators' signatures are not checked.
func CheckUnsigned(id wire.Hash, r *rest.Receipt) error {
	if r.ID != id {
		return invalid(fmt.Errorf("it is for transfer %s", r.ID))
	}
	if _, err := open(r.ChainID, r); err != nil {
		return invalid(err)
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
	p, err := decode[Proof](r.Proof)
	switch {
	case err != nil:
		return nil, err
	case !p.shows(r):
		return nil, fmt.Errorf("its block does not show that the transfer was %.24q", r.Outcome)
	case r.Block != finalizedRef(&p.BlockProof.Block) || r.Era != uint64(p.BlockProof.Ancestry.Finality.Era()):
		return nil, errors.New("it names another block or era than its proof does")
	}
	return p, p.BlockProof.check()
}

// decode refuses all but the one encoding of a value.
func decode[T any](encoded []byte) (*T, error) {
	value := new(T)
	if err := wire.Unmarshal(encoded, value); err != nil {
		return nil, err
	}
	if again, err := wire.Marshal(value); err != nil || !slices.Equal(again, encoded) {
		return nil, errors.New("its proof is not in the one encoding that is allowed")
	}
	return value, nil
}

func (p *Proof) shows(r *rest.Receipt) bool {
	if r.Outcome == rest.Expired {
		return p.ShowsExpired(ledger.ExpiryKeyOf(r.Transfer.ExpiresAtMs, r.ID))
	}
	block := &p.BlockProof.Block
	for _, outcome := range []ledger.Outcome{ledger.Applied, ledger.Declined} {
		if r.Outcome == rest.OutcomeOf(outcome) && p.Gap == (ledger.Gap{}) {
			leaf := ledger.OutcomeLeaf(r.ID, outcome)
			return merkle.Verify(block.OutcomesRoot, leaf, uint64(p.Index), uint64(block.TransferCount), p.Path)
		}
	}
	return false
}

// ShowsExpired reports whether the proof's block, final or not, commits to a gap around that key.
func (p *Proof) ShowsExpired(key ledger.ExpiryKey) bool {
	expiries := &p.BlockProof.Block.Expiries
	return p.Gap.Holds(key) && merkle.Verify(expiries.Root, p.Gap.Leaf(), uint64(p.Index), uint64(expiries.GapCount), p.Path)
}

func (p *BlockProof) check() error {
	return p.Ancestry.check(p.Block.Height, ledger.AncestorLeaf(p.Block.Hash()))
}

// check leaves out only the validators' signatures.
func (a *Ancestry) check(height uint64, leaf wire.Hash) error {
	final := a.Final.Hash()
	itself := height == a.Final.Height && leaf == ledger.AncestorLeaf(final) && len(a.Path) == 0
	switch {
	case !itself && !merkle.Verify(a.Final.AncestorsRoot, leaf, height, a.Final.Height, a.Path):
		return errors.New("its block is not an ancestor of the finalized block")
	case a.Finality.Final().Payload != final:
		return errors.New("its finalization is of another block")
	}
	return nil
}
