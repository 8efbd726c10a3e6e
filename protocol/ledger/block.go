package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"

	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/parallel"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Limits on a block. The `ssz-max` tags of [Body] repeat them, since a tag cannot name a constant. So do those of other
// lists of a block's transfers, and the TypeScript SDK. A test in internal/lint holds them all to TransfersMaxEver.
const (
	// TransfersMax is the limit before version 3, and lets 2 s blocks clear a backlog at seven times the 1,000/s peak.
	// Ask [Version.TransfersMax] for a block's own.
	TransfersMax = 16384
	// TransfersMaxEver is the limit of any version. A place in a block fits 16 bits.
	TransfersMaxEver = 65536
	RequestsMax      = 64
	WithdrawalsMax   = 256
	// BlockBytesMax is above the encoding of any block.
	BlockBytesMax = 22 << 20
)

// BytesAtMost is above the encoding of that many valid blocks, if they weigh so much in all.
func BytesAtMost(blocks, weight int) int {
	const besideTransfers, besideEach = 32 << 10, 4 + 1 // A transfer has an offset and an outcome.
	return blocks*besideTransfers + weight*(TransferBytesMax+besideEach)
}

// Kind says under which rules a block was made.
type Kind uint8

const (
	// KindWork is a mined block, or genesis.
	KindWork Kind = iota
	// KindStaked is the payload of a beacon block.
	KindStaked
)

func (k Kind) String() string {
	if k == KindWork {
		return "work"
	}
	return "staked"
}

// Header identifies a block and commits to everything that a receipt or a snapshot must prove.
type Header struct {
	Parent     wire.Hash
	Height     uint64
	TimeMs     uint64 // Rises strictly along a chain.
	Kind       Kind
	FeeAccount Address

	BodyHash      wire.Hash // Covers the signatures, which ids do not.
	TransferCount uint32    // The number of leaves under OutcomesRoot.
	OutcomesRoot  wire.Hash // Over each transfer's [OutcomeLeaf].
	StateRoot     wire.Hash // The balances after the block at [Header.StateHeight].
	AncestorsRoot wire.Hash // Over the [AncestorLeaf] of heights 0 to Height-1.

	Difficulty  Work        // Zero in a staked block.
	TotalWork   Work        // The parent's plus Difficulty.
	StakeCursor StakeCursor // Zero in a work block.
	Expiries    Expiries    // Zero in the genesis block.
	Version     Version     // Of the rules that the block keeps. It is never below its parent's.
	// Signal is the maker's to choose. Upgraded nodes put the digest of their handoff settings
	// here, so operators can count the blocks still made on old rules. Its end may say that the block [Header.IsFull].
	Signal wire.Hash
	// Nonce is last, so that a miner changes only the tail of the encoding. A payload has no puzzle, and gives here
	// what its transfers weigh beyond their count. That is zero unless it has bundles.
	Nonce uint64
}

// Weight is the [Body.Weight] of a valid block. Whoever plans a fetch, or bounds memory, by headers must go by this.
func (h *Header) Weight() uint32 {
	if !h.Version.HasBundles() {
		return h.TransferCount
	}
	return uint32(min(uint64(h.TransferCount)+min(h.Nonce, math.MaxUint32), math.MaxUint32))
}

// RootLag is how many blocks a StateRoot trails, under [Version.RootTrails]. So a block can be built while its parent is being
// sealed, and be sent before it is sealed itself. The TypeScript SDK repeats it in receipt/header.ts.
const RootLag = 2

// StateHeight is that of the block, on this one's chain, whose balances StateRoot covers.
func (h *Header) StateHeight() uint64 {
	if !h.Version.RootTrails() {
		return h.Height
	}
	return h.Height - min(h.Height, RootLag)
}

// RootHeight is that of the block whose StateRoot covers this one's balances.
func (h *Header) RootHeight() uint64 {
	if !h.Version.RootTrails() {
		return h.Height
	}
	return h.Height + RootLag
}

// HeaderDomain prefixes an encoded header when it is hashed.
const HeaderDomain = "larchmont/header/v1"

// Hash names the block. For a work block it is also the proof of work.
func (h *Header) Hash() wire.Hash { return wire.Sum(HeaderDomain, wire.MustMarshal(h)) }

// Ref returns the block's height and hash.
func (h *Header) Ref() Ref { return Ref{Height: h.Height, Hash: h.Hash()} }

// fullMark replaces the end of a full block's Signal.
const fullMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

// MarkFull says that the block's maker stopped for lack of room or time, and not of transfers.
func (h *Header) MarkFull() { copy(h.Signal[len(h.Signal)-len(fullMark):], fullMark) }

// IsFull reports what [Header.MarkFull] says. It is only the maker's word, and no rule depends on it.
func (h *Header) IsFull() bool { return bytes.HasSuffix(h.Signal[:], []byte(fullMark)) }

// Signals reports whether the block's maker had the handoff settings of that digest, which is zero for the old rules.
func (h *Header) Signals(digest wire.Hash) bool {
	return bytes.HasPrefix(h.Signal[:], digest[:len(digest)-len(fullMark)])
}

// Ref points at a block. The zero Ref points at none.
type Ref struct {
	Height uint64    `json:"height"`
	Hash   wire.Hash `json:"hash"`
}

func (r Ref) String() string { return fmt.Sprintf("%d:%s", r.Height, r.Hash.Short()) }

// Body is what a block does: its transfers in order, and then its withdrawals.
type Body struct {
	Transfers   []Transfer     `ssz-max:"65536"`
	Outcomes    []Outcome      `ssz-max:"65536"` // One for each transfer.
	Requests    []StakeRequest `ssz-max:"64"`    // Staked blocks only.
	Withdrawals []Withdrawal   `ssz-max:"256"`   // Staked blocks only.
	Queue       StakeQueue
}

// Hash is the header's BodyHash.
func (b *Body) Hash() wire.Hash { return wire.SumOf("larchmont/body/v1", b) }

// Weight is the room that the transfers take, which [Version.TransfersMax] bounds.
func (b *Body) Weight() (weight int) {
	for i := range b.Transfers {
		weight += b.Transfers[i].Weight()
	}
	return weight
}

// IDs returns the ids of the transfers.
func (b *Body) IDs(chainID wire.Hash) []wire.Hash {
	return parallel.Map(len(b.Transfers), func(i int) wire.Hash { return b.Transfers[i].ID(chainID) })
}

// Block is a header and the body that it commits to.
type Block struct {
	Header Header
	Body   Body
}

// Accounts lists, with repeats, every account whose balance the block can change.
func (b *Block) Accounts() []Address {
	body := &b.Body
	addresses := make([]Address, 0, 2*len(body.Transfers)+2*len(body.Withdrawals)+1)
	for i := range body.Transfers {
		addresses = body.Transfers[i].AppendParties(addresses)
	}
	if len(body.Transfers) > 0 {
		addresses = append(addresses, b.Header.FeeAccount)
	}
	for _, w := range body.Withdrawals {
		addresses = append(addresses, StakingAccount, w.Payee)
	}
	return addresses
}

// ErrWrongBody means that a body is not the one its header names. It says nothing about the real
// block, so the header's hash must not be remembered as invalid.
var ErrWrongBody = errors.New("the body is not the one that the header commits to")

// Admits reports whether a body under the header may hold a transfer of t's kind: a bundle only if the header announces some.
func (h *Header) Admits(t *Transfer) bool { return t.Bundle == nil || h.Weight() > h.TransferCount }

// FitsEncoding reports whether a program that knows only that version can decode the block, with so many short ids.
// Such a program bans whoever sends it one that it cannot, so that must never be passed on, however invalid it may prove.
func (b *Block) FitsEncoding(v Version, shortIDs int) bool {
	h, body := &b.Header, &b.Body
	for i := range body.Transfers {
		if !h.Admits(&body.Transfers[i]) {
			return false
		}
	}
	return max(shortIDs, len(body.Transfers), len(body.Outcomes)) <= v.TransfersMax() && (v.HasBundles() || h.Weight() == h.TransferCount)
}

// CheckBody must pass before anything is cached under the block's hash. What the header's version cannot encode is no body of it.
func (b *Block) CheckBody() error {
	if b.Body.Hash() != b.Header.BodyHash || !b.FitsEncoding(b.Header.Version, 0) {
		return ErrWrongBody
	}
	return nil
}

// CommitBody fills in the header's commitments to the body, whose transfers have these ids.
func (b *Block) CommitBody(ids []wire.Hash) {
	b.Header.BodyHash = b.Body.Hash()
	b.Header.TransferCount = uint32(len(ids))
	if b.Header.Version.HasBundles() {
		b.Header.Nonce = uint64(b.Body.Weight() - len(b.Body.Transfers))
	}
	b.Header.OutcomesRoot = merkle.Root(OutcomeLeaves(ids, b.Body.Outcomes))
}

// OutcomeLeaf is what a receipt proves to be under a header's OutcomesRoot.
func OutcomeLeaf(id wire.Hash, outcome Outcome) wire.Hash {
	var item [len(id) + 1]byte
	copy(item[:], id[:])
	item[len(id)] = byte(outcome)
	return merkle.Leaf(item[:])
}

// OutcomeLeaves pairs ids with as many outcomes.
func OutcomeLeaves(ids []wire.Hash, outcomes []Outcome) []wire.Hash {
	return parallel.Map(len(ids), func(i int) wire.Hash { return OutcomeLeaf(ids[i], outcomes[i]) })
}

// AncestorLeaf is what a receipt proves to be under a later header's AncestorsRoot.
func AncestorLeaf(block wire.Hash) wire.Hash { return merkle.Leaf(block[:]) }
