//go:build cgo

package receipt

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	eras       = 3
	lastEra    = eras - 1
	eraSlots   = 100
	workBlocks = 3
	blockMs    = 1000
	// grantHeight is the block whose second transfer is under a grant.
	grantHeight = 1
	// expiresAtMs is when every included transfer expires: the very time of the last block but one.
	expiresAtMs = (2*workBlocks - 2) * blockMs
)

// history is a chain of three work blocks and three payloads, and three eras of three validators
// each. In each era one validator is replaced. It is also an honest node, in its last era.
type history struct {
	t        testing.TB
	file     *network.File
	chainID  wire.Hash
	beaconID beacon.ID
	blocks   []*ledger.Block
	sets     []*beacon.Committee
	keys     map[bls.PublicKey]*bls.SecretKey
	now      time.Time
	calls    int
}

// newHistory has a genesis from before versions were named.
func newHistory(t testing.TB) *history {
	rules := network.DefaultRules()
	rules.FirstVersion, rules.SuspensionSlots = 0, 43_200 // A zero would not show that a verifier hashes it.
	return newHistoryUnder(t, rules)
}

func newHistoryUnder(t testing.TB, rules network.Rules) *history {
	h := &history{t: t, keys: map[bls.PublicKey]*bls.SecretKey{}, now: time.UnixMilli(1_000_000), file: &network.File{
		Genesis: network.Genesis{Difficulty: 1, BlockTimeMs: blockMs, MinFee: 25},
		Handoff: &network.Handoff{Beacon: &network.Beacon{Rules: rules}},
	}}
	h.chainID = h.file.ChainID()
	member := func(seed byte, stake ledger.Amount) beacon.Member {
		key := bls.KeyFromSeed([32]byte{seed})
		h.keys[key.PublicKey()] = key
		return beacon.Member{Key: key.PublicKey(), Stake: stake * 1_000_000}
	}
	for _, m := range []beacon.Member{member(1, 3), member(2, 1), member(3, 2)} {
		h.file.Beacon().Validators = append(h.file.Beacon().Validators, network.Validator{Key: m.Key, Stake: m.Stake})
	}
	set := beacon.GenesisSet(h.file.Beacon())
	for era := range byte(eras) {
		h.sets = append(h.sets, must[*beacon.Committee](t)(beacon.NewCommittee(set)))
		set = beacon.Set{Era: set.Era + 1, AnchorSlot: set.AnchorSlot + eraSlots, Members: slices.Clone(set.Members)}
		set.Version = max(rules.Version(), ledger.Version(min(era, 1))) // The rules change with era 2.
		set.Members[era] = member(10+era, set.Members[era].Stake/1_000_000)
	}
	h.beaconID = beacon.NewID(h.chainID, h.file.Beacon())
	for height := range 2 * workBlocks {
		h.blocks = append(h.blocks, h.block(height, 0))
	}
	return h
}

// newHistoryOfUnknownRules has, in its last era, rules that this program does not know.
func newHistoryOfUnknownRules(t testing.TB) *history {
	h := newHistory(t)
	set := h.sets[lastEra].Set
	set.Version = ledger.NewestVersion + 1
	h.sets[lastEra] = must[*beacon.Committee](t)(beacon.NewCommittee(set))
	return h
}

func must[T any](t testing.TB) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func (h *history) verifier(store Store) *Verifier {
	return must[*Verifier](h.t)(NewVerifier(h.config(store)))
}

func (h *history) config(store Store) Config {
	return Config{Network: h.file, Store: store, Now: func() time.Time { return h.now }}
}

func (h *history) ancestors(below int) (leaves []wire.Hash) {
	for _, b := range h.blocks[:below] {
		leaves = append(leaves, ledger.AncestorLeaf(b.Header.Hash()))
	}
	return leaves
}

func (h *history) transfer(expiresAtMs uint64, reference ...byte) *ledger.Transfer {
	t := &ledger.Transfer{Payee: ledger.Address{9}, Amount: 50, Fee: 1, ExpiresAtMs: expiresAtMs, Memo: []byte{7}}
	copy(t.Reference[:], reference)
	t.Sign(h.chainID, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return t
}

// approved turns a transfer into a step under a grant of two of three keys, and has some of those sign.
func (h *history) approved(t ledger.Transfer, approvers ...int) ledger.Transfer {
	grant := &ledger.Grant{Threshold: 2, Kinds: ledger.KindsOf(ledger.StepPay), Limit: 60, PeriodMs: 2 * blockMs, Periods: 9}
	var keys []ed25519.PrivateKey
	for i := range byte(3) {
		keys = append(keys, ed25519.NewKeyFromSeed(slices.Repeat([]byte{1 + i}, ed25519.SeedSize)))
		grant.Keys = ledger.SortKeys(append(grant.Keys, ledger.AddressOf(keys[i])))
	}
	step := ledger.Step{Kind: ledger.StepPay, From: ledger.Address{8}, To: ledger.Address{9}, Amount: 50, Under: grant, Period: 2}
	t.Payee, t.Amount, t.Bundle = ledger.Address{}, 0, &ledger.Bundle{Steps: []ledger.Step{step}}
	t.Sign(h.chainID, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for _, i := range approvers {
		must[wire.Hash](h.t)(t.Cosign(h.chainID, keys[i]))
	}
	return t
}

func (h *history) keyOf(t *ledger.Transfer) ledger.ExpiryKey {
	return ledger.ExpiryKeyOf(t.ExpiresAtMs, t.ID(h.chainID))
}

func (h *history) gaps(height int) ledger.Gaps {
	cursor, timeMs := h.blocks[height-1].Header.Expiries.Cursor, uint64(blockMs*height)
	var keys []ledger.ExpiryKey
	for _, b := range h.blocks[:height] {
		for i := range b.Body.Transfers {
			if key := h.keyOf(&b.Body.Transfers[i]); key.Compare(cursor) > 0 && key.AtMs < timeMs {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, ledger.ExpiryKey.Compare)
	return ledger.NextGaps(ledger.Version1, cursor, keys, timeMs)
}

// block makes a child of h.blocks[height-1] with three transfers, of which the last is declined.
func (h *history) block(height int, fork byte) *ledger.Block {
	b := &ledger.Block{Header: ledger.Header{
		Height: uint64(height), TimeMs: blockMs * uint64(height), AncestorsRoot: merkle.Root(h.ancestors(height)),
	}}
	if height > 0 {
		b.Header.Parent, b.Header.Expiries = h.blocks[height-1].Header.Hash(), h.gaps(height).Commit()
	}
	if height >= workBlocks {
		b.Header.Kind = ledger.KindStaked
	}
	for i := range byte(3) {
		b.Body.Transfers = append(b.Body.Transfers, *h.transfer(max(expiresAtMs, b.Header.TimeMs), byte(height), i, fork))
	}
	if height == grantHeight {
		b.Body.Transfers[1] = h.approved(b.Body.Transfers[1], 0, 2)
	}
	b.Body.Outcomes = []ledger.Outcome{ledger.Applied, ledger.Applied, ledger.Declined}
	b.CommitBody(b.Body.IDs(h.chainID))
	return b
}

// quorum is two members who hold exactly two thirds of the stake.
var quorum = []int{0, 1}

func (h *history) sign(kind beacon.Kind, header beacon.Header, signers ...int) beacon.FinalityProof {
	vote := beacon.Vote{Statement: header.Statement(kind), Signers: beacon.NewBitmap(3, signers...)}
	var keys []*bls.SecretKey
	for _, i := range signers {
		keys = append(keys, h.keys[h.sets[min(header.Position.Era, lastEra)].Members[i].Key])
	}
	root := vote.Statement.Root(h.beaconID)
	vote.Signature = bls.SumSecretKeys(keys).Sign(root[:])
	return beacon.FinalityProof{Finalization: vote, Certified: header}
}

func (h *history) tip() *ledger.Header { return &h.blocks[len(h.blocks)-1].Header }

func (h *history) beaconHeader(era beacon.Era) beacon.Header {
	return beacon.Header{Slot: eraSlots*beacon.Slot(era) + 7, Position: beacon.Position{Era: era, Round: 5}, Payload: h.tip().Hash()}
}

// finality is an era's finalization of the last block.
func (h *history) finality(era beacon.Era) beacon.FinalityProof {
	return h.sign(beacon.Finalize, h.beaconHeader(era), quorum...)
}

func (h *history) ancestry(height uint64, finality beacon.FinalityProof) Ancestry {
	ancestry := Ancestry{Final: *h.tip(), Finality: finality}
	if height < ancestry.Final.Height {
		ancestry.Path = merkle.Prove(h.ancestors(len(h.blocks)-1), int(height))
	}
	return ancestry
}

func (h *history) proofOf(block *ledger.Block, index int, finality beacon.FinalityProof) *Proof {
	return &Proof{
		Index: uint32(index), Path: merkle.Prove(ledger.OutcomeLeaves(block.Body.IDs(h.chainID), block.Body.Outcomes), index),
		BlockProof: BlockProof{Block: block.Header, Ancestry: h.ancestry(block.Header.Height, finality)},
	}
}

func (h *history) receiptUnder(block *ledger.Block, index int, finality beacon.FinalityProof) *rest.Receipt {
	outcome := rest.OutcomeOf(block.Body.Outcomes[index])
	return New(h.chainID, &block.Body.Transfers[index], outcome, h.proofOf(block, index, finality))
}

func (h *history) receipt(height, index int, era beacon.Era) *rest.Receipt {
	return h.receiptUnder(h.blocks[height], index, h.finality(era))
}

// expiry claims that a transfer expired, by the gap at a height in which it would lie, or the one so many further on.
func (h *history) expiry(t *ledger.Transfer, height, further int) *rest.Receipt {
	gaps := h.gaps(height)
	end, _ := slices.BinarySearchFunc(gaps, h.keyOf(t), ledger.ExpiryKey.Compare)
	index := min(max(end-1+further, 0), len(gaps)-2)
	return New(h.chainID, t, rest.Expired, &Proof{
		Index: uint32(index), Gap: gaps.At(index), Path: merkle.Prove(gaps.Leaves(), index),
		BlockProof: BlockProof{Block: h.blocks[height].Header, Ancestry: h.ancestry(uint64(height), h.finality(0))},
	})
}

func (h *history) closing(next *beacon.Committee, signers ...int) beacon.FinalityProof {
	header := h.beaconHeader(next.Era - 1)
	header.Slot = next.AnchorSlot
	header.Boundary = beacon.Boundary{Slot: header.Slot, NextSet: next.Hash()}
	return h.sign(beacon.Finalize, header, signers...)
}

func (h *history) eraProof(era uint64) *beacon.EraProof {
	return &beacon.EraProof{Closing: h.closing(h.sets[era+1], quorum...), Next: h.sets[era+1].Set}
}

func (h *history) Receipt(_ context.Context, id wire.Hash, _ *ledger.Transfer) (rest.Receipt, error) {
	h.calls++
	for height, block := range h.blocks {
		if index := slices.Index(block.Body.IDs(h.chainID), id); index >= 0 {
			return *h.receipt(height, index, lastEra), nil
		}
	}
	return rest.Receipt{}, errors.New("no such transfer")
}

func (h *history) Finality(_ context.Context, height *uint64) (rest.Finality, error) {
	h.calls++
	if height == nil {
		height = &h.tip().Height
	}
	leaf := ledger.AncestorLeaf(h.blocks[*height].Header.Hash())
	return rest.Finality{Leaf: leaf, Proof: wire.MustMarshal(new(h.ancestry(*height, h.finality(lastEra))))}, nil
}

func (h *history) Eras(_ context.Context, from uint64) (rest.Eras, error) {
	h.calls++
	answer := rest.Eras{BeaconID: wire.Hash(h.beaconID), Current: lastEra, Changes: []wire.Bytes{}}
	for era := from; era < lastEra; era++ {
		answer.Changes = append(answer.Changes, wire.MustMarshal(h.eraProof(era).ChangeFrom(&h.sets[era].Set)))
	}
	return answer, nil
}

func (h *history) Era(_ context.Context, era uint64) (rest.Era, error) {
	h.calls++
	return rest.Era{Era: era, Proof: wire.MustMarshal(h.eraProof(era))}, nil
}

// answers is what the honest node says, by path, for verifiers in other languages.
func (h *history) answers() map[string]any {
	ctx := context.Background()
	answers := map[string]any{"/v1/finality": must[rest.Finality](h.t)(h.Finality(ctx, nil))}
	for height := range uint64(len(h.blocks)) {
		answers[fmt.Sprint("/v1/finality?height=", height)] = must[rest.Finality](h.t)(h.Finality(ctx, &height))
	}
	for _, from := range []uint64{0, 1, 2, math.MaxUint64} {
		answers[fmt.Sprint("/v1/eras?from=", from)] = must[rest.Eras](h.t)(h.Eras(ctx, from))
	}
	return answers
}

// liar is the honest node with some answers replaced.
type liar struct {
	*history
	eras     *rest.Eras
	finality *rest.Finality
}

func (l liar) Eras(ctx context.Context, from uint64) (rest.Eras, error) {
	if l.eras != nil {
		return *l.eras, nil
	}
	return l.history.Eras(ctx, from)
}

func (l liar) Finality(ctx context.Context, height *uint64) (rest.Finality, error) {
	if l.finality != nil {
		return *l.finality, nil
	}
	return l.history.Finality(ctx, height)
}

// memory is a [Store].
type memory struct {
	text []byte
	err  error
}

func (m *memory) Load() ([]byte, error) { return m.text, nil }

func (m *memory) Save(text []byte) error {
	if m.err == nil {
		m.text = text
	}
	return m.err
}
