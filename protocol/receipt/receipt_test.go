package receipt

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/merkle"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

var rewrite = flag.Bool("rewrite", false, "regenerate testdata/receipts.json")

const (
	eras       = 4
	workBlocks = 3
)

// history is a chain of three work blocks and three payloads, and four eras of three validators each.
type history struct {
	t        testing.TB
	file     *network.File
	chainID  wire.Hash
	beaconID beacon.ID
	blocks   []*ledger.Block
	sets     []*beacon.Committee
	fetches  int
}

func validatorKey(era beacon.Era, i int) *bls.SecretKey {
	return bls.KeyFromSeed([32]byte{byte(era), byte(i)})
}

func newHistory(t testing.TB) *history {
	h := &history{t: t, file: &network.File{
		Genesis: network.Genesis{Difficulty: 1, BlockTimeMs: 1000},
		Handoff: &network.Handoff{Beacon: &network.Beacon{Rules: network.DefaultRules()}},
	}}
	h.chainID = h.file.ChainID()
	for era := range beacon.Era(eras) {
		set := beacon.Set{Era: era, AnchorSlot: beacon.Slot(100 * era)}
		for i := range 3 {
			set.Members = append(set.Members, beacon.Member{Key: validatorKey(era, i).PublicKey(), Stake: 1_000_000})
		}
		if era == 0 {
			for _, m := range set.Members {
				h.file.Beacon().Validators = append(h.file.Beacon().Validators, network.Validator{Key: m.Key, Stake: m.Stake})
			}
			set = beacon.GenesisSet(h.file.Beacon())
		}
		h.sets = append(h.sets, must[*beacon.Committee](t)(beacon.NewCommittee(set)))
	}
	h.beaconID = beacon.NewID(h.chainID, h.file.Beacon())
	for height := range 2 * workBlocks {
		h.blocks = append(h.blocks, h.block(height, 0))
	}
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

func (h *history) ancestors(below int) (leaves []wire.Hash) {
	for _, b := range h.blocks[:below] {
		leaves = append(leaves, ledger.AncestorLeaf(b.Header.Hash()))
	}
	return leaves
}

// block makes a child of h.blocks[height-1] with three transfers, of which the last is declined.
func (h *history) block(height int, fork byte) *ledger.Block {
	b := &ledger.Block{Header: ledger.Header{
		Height: uint64(height), TimeMs: 1000 * uint64(height), AncestorsRoot: merkle.Root(h.ancestors(height)),
	}}
	if height > 0 {
		b.Header.Parent = h.blocks[height-1].Header.Hash()
	}
	if height >= workBlocks {
		b.Header.Kind = ledger.KindStaked
	}
	for i := range byte(3) {
		transfer := ledger.Transfer{Payee: ledger.Address{9}, Amount: 50, Fee: 1, ExpiresAtMs: 9000, Reference: ledger.Reference{byte(height), i, fork}, Memo: []byte{7}}
		transfer.Sign(h.chainID, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		b.Body.Transfers = append(b.Body.Transfers, transfer)
	}
	b.Body.Outcomes = []ledger.Outcome{ledger.Applied, ledger.Applied, ledger.Declined}
	b.CommitBody(b.Body.IDs(h.chainID))
	return b
}

func (h *history) finalize(header beacon.Header, signers int) beacon.FinalityProof {
	vote := beacon.Vote{Statement: header.Statement(beacon.Finalize), Signers: beacon.NewBitmap(3)}
	era := header.Position.Era
	var keys []*bls.SecretKey
	for i := range signers {
		index, _ := h.sets[era].Index(validatorKey(era, i).PublicKey())
		vote.Signers.Add(index)
		keys = append(keys, validatorKey(era, i))
	}
	root := vote.Statement.Root(h.beaconID)
	vote.Signature = bls.SumSecretKeys(keys).Sign(root[:])
	return beacon.FinalityProof{Finalization: vote, Certified: header}
}

func (h *history) tip() *ledger.Header { return &h.blocks[len(h.blocks)-1].Header }

func (h *history) beaconHeader(era beacon.Era) beacon.Header {
	return beacon.Header{Slot: 100*beacon.Slot(era) + 7, Position: beacon.Position{Era: era, Round: 5}, Payload: h.tip().Hash()}
}

func (h *history) receiptUnder(block *ledger.Block, index int, finality beacon.FinalityProof) *rest.Receipt {
	body := &block.Body
	proof := Proof{
		Index: uint32(index), Block: block.Header, Final: *h.tip(), Finality: finality,
		OutcomePath: merkle.Prove(ledger.OutcomeLeaves(body.IDs(h.chainID), body.Outcomes), index),
	}
	if height := block.Header.Height; height < proof.Final.Height {
		proof.AncestorPath = merkle.Prove(h.ancestors(len(h.blocks)-1), int(height))
	}
	return New(h.chainID, &body.Transfers[index], body.Outcomes[index], &proof)
}

func (h *history) receipt(height, index int, era beacon.Era) *rest.Receipt {
	return h.receiptUnder(h.blocks[height], index, h.finalize(h.beaconHeader(era), 2))
}

func (h *history) eraProof(_ context.Context, era uint64) ([]byte, error) {
	h.fetches++
	if era+1 >= eras {
		return nil, errors.New("not closed yet")
	}
	header, next := h.beaconHeader(beacon.Era(era)), h.sets[era+1]
	header.Slot = next.AnchorSlot
	header.Boundary = beacon.Boundary{Slot: header.Slot, NextSet: next.Hash()}
	return wire.Marshal(&beacon.EraProof{Closing: h.finalize(header, 2), Next: next.Set})
}

func TestEveryFinalizedTransferHasAReceiptInEitherEra(t *testing.T) {
	h := newHistory(t)
	for height := range h.blocks {
		for index := range 3 {
			var r rest.Receipt
			if err := json.Unmarshal(must[[]byte](t)(json.Marshal(h.receipt(height, index, 0))), &r); err != nil {
				t.Fatal(err)
			}
			if err := Check(h.chainID, h.beaconID, h.sets[0], &r); err != nil {
				t.Errorf("transfer %d of block %d: %v", index, height, err)
			}
		}
	}
}

func TestNoAlteredReceiptPasses(t *testing.T) {
	h := newHistory(t)
	good := h.receipt(1, 2, 0)
	alterations := map[string]func(*rest.Receipt){
		"chain":     func(r *rest.Receipt) { r.ChainID[0]++ },
		"id":        func(r *rest.Receipt) { r.ID[0]++ },
		"payer":     func(r *rest.Receipt) { r.Transfer.Payer[0]++ },
		"payee":     func(r *rest.Receipt) { r.Transfer.Payee[0]++ },
		"amount":    func(r *rest.Receipt) { r.Transfer.Amount++ },
		"fee":       func(r *rest.Receipt) { r.Transfer.Fee++ },
		"expiry":    func(r *rest.Receipt) { r.Transfer.ExpiresAtMs++ },
		"reference": func(r *rest.Receipt) { r.Transfer.Reference[0]++ },
		"memo":      func(r *rest.Receipt) { r.Transfer.Memo = nil },
		"signature": func(r *rest.Receipt) { r.Transfer.Signature[40]++ },
		"outcome":   func(r *rest.Receipt) { r.Outcome = ledger.Applied },
		"view":      func(r *rest.Receipt) { r.Block.View = rest.ViewHead },
		"height":    func(r *rest.Receipt) { r.Block.Height++ },
		"hash":      func(r *rest.Receipt) { r.Block.Hash[0]++ },
		"time":      func(r *rest.Receipt) { r.Block.TimeMs++ },
		"era":       func(r *rest.Receipt) { r.Era++ },
		"longer":    func(r *rest.Receipt) { r.Proof = append(slices.Clone(r.Proof), 0) },
		"no proof":  func(r *rest.Receipt) { r.Proof = nil },
	}
	for name, alter := range alterations {
		r := *good
		alter(&r)
		if err := Check(h.chainID, h.beaconID, h.sets[0], &r); !errors.Is(err, ErrInvalid) {
			t.Errorf("with its %s altered: %v", name, err)
		}
	}
	for i := range good.Proof {
		r := *good
		r.Proof = slices.Clone(good.Proof)
		r.Proof[i] ^= 1 << (i % 8)
		if err := Check(h.chainID, h.beaconID, h.sets[0], &r); !errors.Is(err, ErrInvalid) {
			t.Errorf("with byte %d of its proof altered: %v", i, err)
		}
	}
}

func TestNothingUnfinalizedPasses(t *testing.T) {
	h := newHistory(t)
	finality := h.finalize(h.beaconHeader(0), 3)

	notarized := finality
	notarized.Finalization.Statement.Kind = beacon.Notarize
	root := notarized.Finalization.Statement.Root(h.beaconID)
	notarized.Finalization.Signature = bls.SumSecretKeys([]*bls.SecretKey{validatorKey(0, 0), validatorKey(0, 1), validatorKey(0, 2)}).Sign(root[:])

	// Rule 9: a finalization past the boundary makes only the boundary final.
	boundary, past := h.beaconHeader(0), h.beaconHeader(0)
	boundary.Payload, boundary.Boundary = h.blocks[workBlocks].Header.Hash(), beacon.Boundary{NextSet: h.sets[1].Hash()}
	past.Boundary = beacon.Boundary{NextSet: h.sets[1].Hash(), Block: boundary.Hash()}
	closing := h.finalize(past, 3)
	closing.Boundaries = []beacon.Header{boundary}

	for name, r := range map[string]*rest.Receipt{
		"a shadow block":                   h.receiptUnder(h.block(workBlocks, 1), 0, finality),
		"a rival of the finalized block":   h.receiptUnder(h.block(len(h.blocks)-1, 1), 0, finality),
		"a third of the stake":             h.receiptUnder(h.blocks[1], 0, h.finalize(h.beaconHeader(0), 1)),
		"a notarization":                   h.receiptUnder(h.blocks[1], 0, notarized),
		"a block past the boundary":        h.receiptUnder(h.blocks[5], 0, closing),
		"a block with its boundary hidden": h.receiptUnder(h.blocks[5], 0, h.finalize(past, 3)),
		"another era's validators":         h.receipt(1, 0, 1),
	} {
		if err := Check(h.chainID, h.beaconID, h.sets[0], r); !errors.Is(err, ErrInvalid) {
			t.Errorf("a receipt from %s: %v", name, err)
		}
	}
}

func TestAReceiptHoldsUnderAnyHandoffSettingsButNoOtherBeaconGenesis(t *testing.T) {
	h := newHistory(t)
	verify := func(handoff network.Handoff) error {
		file := &network.File{Genesis: h.file.Genesis, Handoff: &handoff}
		return must[*Verifier](t)(FromNetwork(file, nil)).Verify(t.Context(), h.receipt(1, 0, 0))
	}
	if err := verify(network.Handoff{Beacon: h.file.Beacon(), Threshold: 99, TerminalHash: wire.Hash{1}}); err != nil {
		t.Errorf("after an override: %v", err)
	}
	relaunched := *h.file.Beacon()
	relaunched.TimeMs++
	if err := verify(network.Handoff{Beacon: &relaunched}); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("after a relaunch with the same validators: %v", err)
	}
}

func TestVerifierFollowsEachEraOnce(t *testing.T) {
	h := newHistory(t)
	v := must[*Verifier](t)(FromNetwork(h.file, h.eraProof))
	for _, step := range []struct {
		era     beacon.Era
		fetches int
	}{{0, 0}, {3, 3}, {3, 3}, {0, 3}, {1, 4}} {
		if err := v.Verify(t.Context(), h.receipt(2, 1, step.era)); err != nil || h.fetches != step.fetches {
			t.Fatalf("era %d: %v after %d fetches, want %d", step.era, err, h.fetches, step.fetches)
		}
	}
	if v.Latest().Era != 3 {
		t.Errorf("followed to era %d", v.Latest().Era)
	}
}

func TestVerifierStartsAtACheckpoint(t *testing.T) {
	h := newHistory(t)
	v := must[*Verifier](t)(FromCheckpoint(h.file, must[[]byte](t)(h.eraProof(t.Context(), 1)), nil))
	if err := v.Verify(t.Context(), h.receipt(2, 1, 2)); err != nil {
		t.Error(err)
	}
	if err := v.Verify(t.Context(), h.receipt(2, 1, 1)); !errors.Is(err, ErrBeforeCheckpoint) {
		t.Errorf("an earlier era: %v", err)
	}
	if err := v.Verify(t.Context(), h.receipt(2, 1, 3)); err == nil || errors.Is(err, ErrInvalid) {
		t.Errorf("a later era, offline, must be neither passed nor called false: %v", err)
	}
}

func TestALyingNodeCannotSwapTheValidators(t *testing.T) {
	h := newHistory(t)
	lying := false
	v := must[*Verifier](t)(FromNetwork(h.file, func(ctx context.Context, era uint64) ([]byte, error) {
		encoded, err := h.eraProof(ctx, era)
		if lying {
			encoded[len(encoded)-1]++ // The last member's stake.
		}
		return encoded, err
	}))
	for _, step := range []struct {
		lying bool
		era   beacon.Era
	}{{true, 1}, {false, 3}, {true, 1}} {
		lying = step.lying
		if err := v.Verify(t.Context(), h.receipt(2, 1, step.era)); (err != nil) != lying {
			t.Errorf("%+v: %v", step, err)
		}
	}
}

// The file lets verifiers in other languages test themselves, and shows any change of layout in review.
func TestVectorsAreCurrent(t *testing.T) {
	const path = "testdata/receipts.json"
	h := newHistory(t)
	vectors := struct {
		Network  *network.File   `json:"network"`
		ChainID  wire.Hash       `json:"chain_id"`
		BeaconID wire.Hash       `json:"beacon_id"`
		FirstSet beacon.Set      `json:"first_set"`
		Eras     []rest.Era      `json:"eras"`
		Valid    []*rest.Receipt `json:"valid"`
		Invalid  []*rest.Receipt `json:"invalid"`
	}{
		Network: h.file, ChainID: h.chainID, BeaconID: wire.Hash(h.beaconID), FirstSet: h.sets[0].Set,
		Valid: []*rest.Receipt{h.receipt(1, 0, 0), h.receipt(5, 2, 0), h.receipt(4, 1, 2)},
		Invalid: []*rest.Receipt{
			h.receiptUnder(h.block(workBlocks, 1), 0, h.finalize(h.beaconHeader(0), 3)),
			h.receiptUnder(h.blocks[1], 0, h.finalize(h.beaconHeader(0), 1)),
		},
	}
	for era := range uint64(2) {
		vectors.Eras = append(vectors.Eras, rest.Era{Era: era, Proof: must[[]byte](t)(h.eraProof(t.Context(), era))})
	}
	want := append(must[[]byte](t)(json.MarshalIndent(vectors, "", " ")), '\n')
	if *rewrite {
		if err := os.WriteFile(path, want, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(must[[]byte](t)(os.ReadFile(path)), want) {
		t.Errorf("%s is out of date; if the layout was meant to change, run this test with -rewrite and update docs/receipts.md", path)
	}
}

func FuzzOnlyTheRealProofPasses(f *testing.F) {
	h := newHistory(f)
	good := h.receipt(1, 2, 0)
	f.Add([]byte(good.Proof))
	f.Add([]byte(h.receipt(5, 0, 1).Proof))
	f.Fuzz(func(t *testing.T, proof []byte) {
		r := *good
		r.Proof = proof
		if passed := Check(h.chainID, h.beaconID, h.sets[0], &r) == nil; passed != slices.Equal(proof, good.Proof) {
			t.Errorf("passed: %v", passed)
		}
	})
}
