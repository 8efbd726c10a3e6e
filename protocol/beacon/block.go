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

	TurnInSlot uint8 `json:"turn_in_slot"`
	Rank       Rank  `json:"rank"`
}

// Rank is a proposer's place among those who may open a round. It is zero in a block that opens none.
type Rank uint8

const (
	// FirstRank opens the round when all is well. The others are its backups.
	FirstRank Rank = 1
	// Ranks is how many proposers are drawn for a round.
	Ranks = 64
)

// Duty is what a proposer is drawn for: a rank in a position, or with no rank, a slot.
type Duty struct {
	Slot     Slot
	Position Position
	Rank     Rank
}

// Duty returns what the block's proposer claims to have been drawn for.
func (h *Header) Duty() Duty { return Duty{Slot: h.Slot, Position: h.Position, Rank: h.Rank} }

// Turn returns the block's turn.
func (h *Header) Turn() Turn { return h.Slot.FirstTurn() + Turn(h.TurnInSlot) }

// Opens reports whether the block is the first of its position on its chain.
func (h *Header) Opens() bool { return h.Rank != 0 }

// slotsMax keeps the sums that turn a slot into a time far from overflowing. It is 2,000 years of 2 s slots.
const slotsMax = 1 << 35

// Check reports a turn or rank that no block can have.
func (h *Header) Check() error {
	if h.Slot >= slotsMax || h.TurnInSlot >= TurnsPerSlot || h.Rank > Ranks {
		return fmt.Errorf("no block has slot %d, turn %d and rank %d", h.Slot, h.TurnInSlot, h.Rank)
	}
	return nil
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

// subject is what a duty's draw and its reveal are about. An opener's leaves out the time, so a proposer
// changes nothing by choosing when to publish.
func (d Duty) subject() []byte {
	if d.Rank == 0 {
		return binary.LittleEndian.AppendUint64(nil, uint64(d.Slot))
	}
	return append(wire.MustMarshal(&d.Position), byte(d.Rank))
}

// RevealRoot returns the bytes that a proposer signs to add to the next seed. A key has only one
// signature for them, so the proposer cannot choose what it adds.
func RevealRoot(id ID, duty Duty) wire.Hash {
	return wire.Sum("larchmont/reveal/v1", id[:], duty.subject())
}

// Body is the consensus layer's own part of a block.
type Body struct {
	Reveal   bls.Signature // Over [RevealRoot].
	Closings []Vote        `ssz-max:"1"` // The last era's closing finalization, if the block opens an era.
	Evidence []Evidence    `ssz-max:"2"`
	Signs    []SignOfLife  `ssz-max:"4"`
	// Presence is empty, but for a here certificate in some blocks of the retired rules.
	Presence []Vote `ssz-max:"1"`
}

// Hash is the header's BodyHash.
func (b *Body) Hash() wire.Hash { return wire.Sum("larchmont/beacon-body/v1", wire.MustMarshal(b)) }

// Block is a signed proposal. The payload lies beside the body, since the header names it by its
// own hash: it can be stored or sent apart.
type Block struct {
	Header    Header
	Signature bls.Signature // The proposer's, over [Header.Root].
	Body      Body
	Payloads  []ledger.Block `ssz-max:"1"`
	// Notarizations holds that of the round before, if the block opens a later round of its era. No hash
	// covers it, so the block can be on its way while those votes are still being counted. Each node adds
	// the notarization when it has it, and only then takes the block into its chain.
	Notarizations []Vote `ssz-max:"1"`
}

// Certificate returns the certificate by which the block opens its position. It is nil if the block
// opens none, or has yet to be given its notarization.
func (b *Block) Certificate() *Vote {
	switch {
	case len(b.Body.Closings) > 0:
		return &b.Body.Closings[0]
	case len(b.Notarizations) > 0:
		return &b.Notarizations[0]
	}
	return nil
}

// Payload returns the ledger block, or nil before the handoff.
func (b *Block) Payload() *ledger.Block {
	if len(b.Payloads) == 0 {
		return nil
	}
	return &b.Payloads[0]
}

// WithPayload returns a copy of the block with its payload in another form: whole, blinded or compact.
func (b *Block) WithPayload(payload *ledger.Block) *Block {
	changed := *b
	changed.Payloads = []ledger.Block{*payload}
	return &changed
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
	if payload := b.Payload(); payload != nil && payload.CheckBody() != nil {
		return ErrWrongBody
	}
	return b.CheckBlinded()
}

// CheckBlinded is [Block.CheckBody] for all but the payload's body.
func (b *Block) CheckBlinded() error {
	var payloadHash wire.Hash
	if payload := b.Payload(); payload != nil {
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
	if !c.Scheme.SignedBy(block.Header.Proposer, RevealRoot(c.BeaconID, block.Header.Duty()), block.Body.Reveal) {
		return fmt.Errorf("the reveal of block %s: %w", block.Header.Ref(), ErrBadSignature)
	}
	return nil
}
