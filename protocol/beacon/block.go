package beacon

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	// EvidenceMax is the most evidence in one block. The `ssz-max` tag of [Body] repeats it.
	EvidenceMax = 2
	// BlockBytesMax is above the encoding of any block.
	BlockBytesMax = ledger.BlockBytesMax + EvidenceMax*MembersMax*(bls.PublicKeySize+8) + 16<<10
)

// Header identifies a beacon block. It has no lists, so its encoding is its fields end to end.
type Header struct {
	Parent   wire.Hash     `json:"parent"`
	Height   uint64        `json:"height"`
	Slot     Slot          `json:"slot"`
	Position Position      `json:"position"`
	Proposer bls.PublicKey `json:"proposer"`

	BodyHash  wire.Hash `json:"body_hash"`
	Payload   wire.Hash `json:"payload"`    // The ledger block's hash; zero before the handoff.
	StateRoot wire.Hash `json:"state_root"` // The validator registry after this block.
	Boundary  Boundary  `json:"boundary"`
	// Signal is the digest of the proposer's handoff settings. No rule reads it: operators count it.
	Signal wire.Hash `json:"signal"`
}

// Boundary records the block that ends an era, in that block's header and all later ones of the
// era. It is zero in the headers before.
type Boundary struct {
	Slot    Slot      `json:"slot"`
	NextSet wire.Hash `json:"next_set"` // The next era's [Committee.Hash], which covers its seed.
	Block   wire.Hash `json:"block"`    // Zero in the boundary's own header.
}

// Reached reports whether the header is at or past its era's boundary, so that its finalization is closing.
func (b Boundary) Reached() bool { return !b.NextSet.IsZero() }

// Hash names the block.
func (h *Header) Hash() wire.Hash { return wire.Sum("larchmont/beacon-header/v1", wire.MustMarshal(h)) }

// Ref returns the block's slot and hash.
func (h *Header) Ref() Ref { return Ref{Slot: h.Slot, Hash: h.Hash()} }

// Statement returns what a validator signs to notarize or finalize this block.
func (h *Header) Statement(kind Kind) Statement {
	return Statement{Kind: kind, Position: h.Position, Slot: h.Slot, Block: h.Hash()}
}

// Root returns the bytes that the proposer signs.
func (h *Header) Root(id ID) wire.Hash {
	hash := h.Hash()
	return wire.Sum("larchmont/proposal/v1", id[:], hash[:])
}

// Ref points at a beacon block.
type Ref struct {
	Slot Slot      `json:"slot"`
	Hash wire.Hash `json:"hash"`
}

func (r Ref) String() string { return fmt.Sprintf("%d:%s", r.Slot, r.Hash.Short()) }

// RevealRoot returns the bytes that a slot's proposer signs to add to the next seed. A key has only
// one signature for them, so the proposer cannot choose what it adds.
func RevealRoot(id ID, slot Slot) wire.Hash {
	return wire.Sum("larchmont/reveal/v1", id[:], binary.LittleEndian.AppendUint64(nil, uint64(slot)))
}

// Body is the consensus layer's own part of a block.
type Body struct {
	Reveal       bls.Signature // Over [RevealRoot].
	Certificates []Vote        `ssz-max:"1"`
	Evidence     []Evidence    `ssz-max:"2"`
}

// Hash is the header's BodyHash.
func (b *Body) Hash() wire.Hash { return wire.Sum("larchmont/beacon-body/v1", wire.MustMarshal(b)) }

// Certificate returns the certificate with which the block opens its position, or nil.
func (b *Body) Certificate() *Vote {
	if len(b.Certificates) == 0 {
		return nil
	}
	return &b.Certificates[0]
}

// Block is a signed proposal. The payload lies beside the body, since the header names it by its
// own hash: it can be stored or sent apart.
type Block struct {
	Header    Header
	Signature bls.Signature // The proposer's, over [Header.Root].
	Body      Body
	Payloads  []ledger.Block `ssz-max:"1"`
}

// Payload returns the ledger block, or nil before the handoff.
func (b *Block) Payload() *ledger.Block {
	if len(b.Payloads) == 0 {
		return nil
	}
	return &b.Payloads[0]
}

// SignedHeader returns the part of the block that convicts a proposer who signs two.
func (b *Block) SignedHeader() SignedHeader {
	return SignedHeader{Header: b.Header, Signature: b.Signature}
}

// ErrWrongBody means that a body or payload is not the one its header names. It says nothing about
// the real block, so the header's hash must not be remembered as invalid.
var ErrWrongBody = errors.New("the beacon block's contents are not those that its header commits to")

// CheckBody must pass before anything is cached under the block's hash.
func (b *Block) CheckBody() error {
	var payloadHash wire.Hash
	if payload := b.Payload(); payload != nil {
		if payload.CheckBody() != nil {
			return ErrWrongBody
		}
		payloadHash = payload.Header.Hash()
	}
	if payloadHash != b.Header.Payload || b.Body.Hash() != b.Header.BodyHash {
		return ErrWrongBody
	}
	return nil
}

// SignedHeader is a header with its proposer's signature.
type SignedHeader struct {
	Header    Header
	Signature bls.Signature
}

// Header verifies that the proposer named in a header signed it; not that it was that proposer's turn.
func (c Checker) Header(signed *SignedHeader) error {
	if !c.Scheme.SignedBy(signed.Header.Proposer, signed.Header.Root(c.BeaconID), signed.Signature) {
		return fmt.Errorf("block %s: %w", signed.Header.Ref(), ErrBadSignature)
	}
	return nil
}

// Reveal verifies a block's contribution to the seed.
func (c Checker) Reveal(block *Block) error {
	if !c.Scheme.SignedBy(block.Header.Proposer, RevealRoot(c.BeaconID, block.Header.Slot), block.Body.Reveal) {
		return fmt.Errorf("the reveal of block %s: %w", block.Header.Ref(), ErrBadSignature)
	}
	return nil
}
