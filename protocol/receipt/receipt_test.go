//go:build cgo

package receipt

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func isInvalid(err error) bool { return errors.Is(err, ErrInvalid) }

// offline checks a receipt with no node at hand.
func offline(v *Verifier, r *rest.Receipt) error {
	_, err := v.Verify(context.Background(), nil, r)
	return err
}

func (h *history) caughtUp(store Store) *Verifier {
	v := h.verifier(store)
	if err := v.CatchUp(context.Background(), h); err != nil {
		h.t.Fatal(err)
	}
	h.calls = 0
	return v
}

func TestEveryFinalOutcomeHasAReceiptBeforeAndAfterTheHandoff(t *testing.T) {
	h := newHistory(t)
	v := h.verifier(nil)
	for height := range h.blocks {
		for index := range 3 {
			if proved, err := v.Verify(t.Context(), nil, h.receipt(height, index, 0)); err != nil || int(proved.Index) != index {
				t.Errorf("transfer %d of block %d: %v", index, height, err)
			}
		}
	}
	for _, r := range h.trueReceipts() {
		if proved, err := v.Prove(t.Context(), h, &r.Transfer, r); err != nil || !reflect.DeepEqual(proved.Receipt, *r) {
			t.Errorf("the receipt of a transfer that was %s: %v", r.Outcome, err)
		}
	}
}

func TestNoAlteredReceiptPasses(t *testing.T) {
	h := newHistory(t)
	v := h.verifier(nil)
	alterations := map[string]func(*rest.Receipt){
		"chain":     func(r *rest.Receipt) { r.ChainID[0]++ },
		"id":        func(r *rest.Receipt) { r.ID[31]++ },
		"payer":     func(r *rest.Receipt) { r.Transfer.Payer[0]++ },
		"payee":     func(r *rest.Receipt) { r.Transfer.Payee[0]++ },
		"amount":    func(r *rest.Receipt) { r.Transfer.Amount++ },
		"fee":       func(r *rest.Receipt) { r.Transfer.Fee++ },
		"expiry":    func(r *rest.Receipt) { r.Transfer.ExpiresAtMs++ },
		"reference": func(r *rest.Receipt) { r.Transfer.Reference[0]++ },
		"memo":      func(r *rest.Receipt) { r.Transfer.Memo = nil },
		"signature": func(r *rest.Receipt) { r.Transfer.Signature[40]++ },
		"outcome":   func(r *rest.Receipt) { r.Outcome = rest.Applied },
		"wording":   func(r *rest.Receipt) { r.Outcome = "paid" },
		"view":      func(r *rest.Receipt) { r.Block.View = rest.ViewHead },
		"height":    func(r *rest.Receipt) { r.Block.Height++ },
		"hash":      func(r *rest.Receipt) { r.Block.Hash[0]++ },
		"time":      func(r *rest.Receipt) { r.Block.TimeMs++ },
		"era":       func(r *rest.Receipt) { r.Era++ },
		"longer":    func(r *rest.Receipt) { r.Proof = append(slices.Clone(r.Proof), 0) },
		"no proof":  func(r *rest.Receipt) { r.Proof = nil },
	}
	for _, good := range []*rest.Receipt{h.receipt(1, 2, 0), h.trueReceipts()[2]} {
		must[*Proved](t)(v.Verify(t.Context(), nil, good)) // What it remembers of this must not help a forgery.
		for name, alter := range alterations {
			r := *good
			if alter(&r); !isInvalid(offline(v, &r)) {
				t.Errorf("%s, with its %s altered: %v", good.Outcome, name, offline(v, &r))
			}
		}
		for i := range good.Proof {
			r := *good
			r.Proof = slices.Clone(good.Proof)
			r.Proof[i] ^= 1 << (i % 8)
			if err := offline(v, &r); !isInvalid(err) {
				t.Errorf("%s, with byte %d of its proof altered: %v", good.Outcome, i, err)
			}
		}
	}
}

func TestNoForgedReceiptPasses(t *testing.T) {
	h := newHistory(t)
	v := h.verifier(nil)
	for name, r := range h.falseReceipts() {
		if err := offline(v, r); !isInvalid(err) {
			t.Errorf("%s: %v", name, err)
		}
		proof := must[*Proof](t)(decode[Proof](r.Proof))
		header, err := v.VerifyBlock(t.Context(), nil, wire.MustMarshal(&proof.BlockProof))
		// Some forgeries lie about the transfer, and have a true block.
		if trueBlock := strings.HasPrefix(name, "expired") || r.Block.Height == 1; trueBlock != (err == nil && header.Hash() == r.Block.Hash) {
			t.Errorf("the block of %s: %v", name, err)
		}
	}
	for _, other := range []*rest.Receipt{h.receipt(1, 1, 0), h.receipt(1, 2, 0), h.receipt(2, 0, 0)} { // A bundle's, and two plain ones'.
		if _, err := v.Prove(t.Context(), h, &h.blocks[1].Body.Transfers[0], other); !isInvalid(err) {
			t.Errorf("another transfer's receipt: %v", err)
		}
	}
}

func TestAFeedEntryMustAgreeWithItsReceipt(t *testing.T) {
	h := newHistory(t)
	v, r := h.verifier(nil), h.receipt(1, 2, 0)
	prove := func(alter func(*rest.FeedEntry)) error {
		from := r.Transfer
		entry := rest.FeedEntry{
			Kind: rest.EntryTransfer, ID: &r.ID, Payer: &from.Payer, Payee: from.Payee, Amount: from.Amount, Fee: from.Fee,
			Outcome: ledger.Declined, Reference: slices.Clone(from.Reference[:]), Memo: from.Memo, Block: r.Block,
		}
		alter(&entry)
		_, err := v.ProveEntry(t.Context(), h, &entry, nil)
		return err
	}
	if err := prove(func(*rest.FeedEntry) {}); err != nil {
		t.Fatal(err)
	}
	for i, alter := range []func(*rest.FeedEntry){
		func(e *rest.FeedEntry) { e.Payer = nil }, func(e *rest.FeedEntry) { e.Payer = &e.Payee },
		func(e *rest.FeedEntry) { e.Payee[0]++ }, func(e *rest.FeedEntry) { e.Amount++ }, func(e *rest.FeedEntry) { e.Fee++ },
		func(e *rest.FeedEntry) { e.Outcome = ledger.Applied }, func(e *rest.FeedEntry) { e.Reference[9]++ },
		func(e *rest.FeedEntry) { e.Memo = nil }, func(e *rest.FeedEntry) { e.Block.Height++ },
	} {
		if err := prove(alter); !isInvalid(err) {
			t.Errorf("alteration %d: %v", i, err)
		}
	}
	if err := prove(func(e *rest.FeedEntry) { e.Kind = rest.EntryFees }); !errors.Is(err, ErrUnprovable) {
		t.Errorf("an entry of fees: %v", err)
	}
}

func TestAReceiptHoldsUnderAnyHandoffSettingsButNoOtherBeaconGenesis(t *testing.T) {
	h := newHistory(t)
	r, relaunched := h.receipt(1, 0, 0), *h.file.Beacon()
	h.file.Handoff = &network.Handoff{Beacon: h.file.Beacon(), Threshold: 99, TerminalHash: wire.Hash{1}}
	if err := offline(h.verifier(nil), r); err != nil {
		t.Errorf("after an override: %v", err)
	}
	relaunched.TimeMs++
	h.file.Handoff.Beacon = &relaunched
	if err := offline(h.verifier(nil), r); !errors.Is(err, beacon.ErrBadSignature) {
		t.Errorf("after a relaunch with the same validators: %v", err)
	}
	h.file.Handoff.Beacon = nil
	if v := h.verifier(nil); !errors.Is(v.Ready(), ErrNoValidators) || !errors.Is(offline(v, r), ErrNoValidators) {
		t.Errorf("with no beacon genesis: %v", v.Ready())
	}
}

func TestAProofCostsOneCallInANewEraAndNoneAfterThat(t *testing.T) {
	h := newHistory(t)
	v, r := h.verifier(nil), h.receipt(2, 1, lastEra)
	if err := offline(v, r); !errors.Is(err, ErrOtherEra) || isInvalid(err) {
		t.Errorf("a later era, offline, must be neither passed nor called false: %v", err)
	}
	for range 2 {
		if _, err := v.Verify(t.Context(), h, r); err != nil || h.calls != 1 {
			t.Fatalf("%v after %d calls", err, h.calls)
		}
	}
	// A node's newest finalization is the old era's last, until the new era has one of its own.
	if err := offline(v, h.receiptUnder(h.blocks[1], 0, h.closing(h.sets[lastEra], 0, 2))); err != nil {
		t.Errorf("under the finalization that began this era: %v", err)
	}
}

func TestTheWordOfRetiredKeysIsNeverTaken(t *testing.T) {
	h := newHistory(t)
	v, old, forged := h.caughtUp(nil), h.receipt(1, 0, 0), h.retiredForgery()
	for _, r := range []*rest.Receipt{old, forged} {
		if err := offline(v, r); !errors.Is(err, ErrOtherEra) || isInvalid(err) {
			t.Errorf("with no node, an old receipt must be neither passed nor called false: %v", err)
		}
	}
	renewed, err := v.Verify(t.Context(), h, old)
	if err != nil || !reflect.DeepEqual(&renewed.Receipt, h.receipt(1, 0, lastEra)) || h.calls != 1 {
		t.Errorf("a true old receipt: %v after %d calls", err, h.calls)
	}
	if _, err := v.Verify(t.Context(), h, forged); !isInvalid(err) {
		t.Errorf("a forged one: %v", err)
	}
	for name, answer := range h.falseFinalities() {
		for _, r := range []*rest.Receipt{forged, h.receipt(workBlocks, 0, 0)} {
			if _, err := v.Verify(t.Context(), liar{history: h, finality: &answer}, r); err == nil || isInvalid(err) {
				t.Errorf("a node that answers with %s can neither pass a receipt nor have it called false: %v", name, err)
			}
		}
	}
}

func TestALyingNodeCannotChangeTheValidators(t *testing.T) {
	h, store := newHistory(t), new(memory)
	v := h.verifier(store)
	for name, change := range h.falseChanges() {
		node := liar{history: h, eras: &rest.Eras{Current: 1, Changes: []wire.Bytes{change}}}
		if _, err := v.Verify(t.Context(), node, h.receipt(2, 1, 1)); err == nil || isInvalid(err) || v.at.validators.Era != 0 || store.text != nil {
			t.Fatalf("%s: %v", name, err)
		}
	}
	// A node that always has more to come must not keep the verifier asking.
	if err := v.followTo(t.Context(), liar{history: h, eras: &rest.Eras{Current: 99}}, 99); err != nil {
		t.Error(err)
	}
	must[*Proved](t)(v.Verify(t.Context(), h, h.receipt(2, 1, lastEra)))
}

func TestACheckpointIsTrustedForTwoThirdsOfTheWithdrawalDelay(t *testing.T) {
	h, store := newHistory(t), new(memory)
	v, r, rules := h.caughtUp(store), h.receipt(1, 0, lastEra), h.file.Beacon().Rules
	dated := time.UnixMilli(int64(uint64(h.beaconHeader(lastEra).Slot) * rules.SlotMs))
	lifetime := time.Duration(rules.WithdrawalDelaySlots*rules.SlotMs) * time.Millisecond * 2 / 3
	if h.now = dated.Add(lifetime); v.Ready() != nil || offline(v, r) != nil {
		t.Fatalf("at the end of its life: %v", v.Ready())
	}
	for _, h.now = range []time.Time{dated.Add(lifetime + time.Millisecond), dated.Add(-lifetime - time.Minute)} {
		for _, err := range []error{v.Ready(), h.verifier(store).Ready(), offline(v, r), v.CatchUp(t.Context(), h)} {
			if !errors.Is(err, ErrStale) || !strings.Contains(err.Error(), "larchmont receipt checkpoint") || h.calls > 0 {
				t.Errorf("at %s: %v", h.now, err)
			}
		}
	}
}

func TestATrustedNodeRevivesAStaleVerifier(t *testing.T) {
	h, store := newHistory(t), new(memory)
	h.now = time.UnixMilli(1).Add(h.file.CheckpointLifetime())
	v := h.verifier(store)
	if err := v.Ready(); !errors.Is(err, ErrStale) {
		t.Fatal(err)
	}
	if _, _, err := TakeCheckpoint(t.Context(), h.config(store), liar{history: h, eras: &rest.Eras{}}); err == nil || store.text != nil {
		t.Errorf("from a node of another network: %v", err)
	}
	store.text = []byte("damaged")
	if era, until, err := TakeCheckpoint(t.Context(), h.config(store), h); err != nil || era != lastEra || !until.After(h.now) {
		t.Fatalf("era %d until %s: %v", era, until, err)
	}
	if err := offline(v, h.receipt(1, 0, lastEra)); err != nil {
		t.Error(err)
	}
	h.now = h.now.Add(time.Hour)
	if _, _, err := TakeCheckpoint(t.Context(), h.config(new(memory)), h); err == nil {
		t.Error("a node that is days behind gave a checkpoint")
	}
}

func TestTheCheckpointOutlivesTheRunAndNeverGoesBack(t *testing.T) {
	h, store := newHistory(t), &memory{err: errors.New("the disk is full")}
	slow, v := h.verifier(store), h.caughtUp(store)
	store.err = nil
	must[*Proved](t)(v.Verify(t.Context(), nil, h.receipt(1, 0, lastEra)))
	if err := v.CatchUp(t.Context(), h); err != nil {
		t.Fatal(err)
	}
	oneEra := must[rest.Eras](t)(h.Eras(t.Context(), 0))
	oneEra.Current, oneEra.Changes = 1, oneEra.Changes[:1]
	if err := slow.followTo(t.Context(), liar{history: h, eras: &oneEra}, 1); err != nil {
		t.Fatal(err)
	}
	if err := offline(h.verifier(store), h.receipt(1, 0, lastEra)); err != nil {
		t.Errorf("in the next run: %v", err)
	}
	saved := string(store.text)
	for _, damaged := range []string{saved[:99], strings.Replace(saved, `00"}`, `01"}`, 1), strings.Replace(saved, wire.Hash(h.beaconID).String(), h.chainID.String(), 1)} {
		if _, err := NewVerifier(h.config(&memory{text: []byte(damaged)})); err == nil {
			t.Errorf("it started from %.80s", damaged)
		}
	}
}

// frozen is a node that never answers.
type frozen struct{ Source }

func (frozen) Eras(ctx context.Context, _ uint64) (rest.Eras, error) {
	<-ctx.Done()
	return rest.Eras{}, ctx.Err()
}

func TestFollowingGoesOnPastAFrozenNode(t *testing.T) {
	h := newHistory(t)
	race.Bubble(t, func(t *testing.T) {
		v := h.verifier(nil)
		go v.Follow(t.Context(), frozen{}, h)
		time.Sleep(followEvery + time.Second)
		synctest.Wait()
		if err := offline(v, h.receipt(1, 0, lastEra)); err != nil || h.calls != 4 {
			t.Errorf("%v after %d calls, which should be two rounds of two", err, h.calls)
		}
	})
}

func FuzzOnlyTheRealProofPasses(f *testing.F) {
	h := newHistory(f)
	good, v := h.receipt(1, 2, 0), h.verifier(nil)
	f.Add([]byte(good.Proof))
	f.Add([]byte(h.receipt(5, 0, 1).Proof))
	f.Fuzz(func(t *testing.T, proof []byte) {
		r := *good
		r.Proof = proof
		if passed := offline(v, &r) == nil; passed != slices.Equal(proof, good.Proof) {
			t.Errorf("passed: %v", passed)
		}
	})
}

func TestAnotherTransfersReceiptFailsEvenTheCheckThatNeedsNoNetworkFile(t *testing.T) {
	receipts := newHistory(t).trueReceipts()
	if err := CheckUnsigned(receipts[0].ID, receipts[0]); err != nil {
		t.Fatal(err)
	}
	other := receipts[0].ID
	other[0]++
	if err := CheckUnsigned(other, receipts[0]); !isInvalid(err) {
		t.Errorf("got %v", err)
	}
}

func TestAVerifierProvesThatTheFeeHasFallenAndStopsAtRulesThatItDoesNotKnow(t *testing.T) {
	h := newHistory(t)
	if before, after := h.verifier(nil).MinFee(), h.caughtUp(new(memory)).MinFee(); before != 25 || after != 3 {
		t.Errorf("the least fee goes from %s to %s", before, after)
	}
	h = newHistoryOfUnknownRules(t)
	v := h.verifier(nil)
	_, err := v.Verify(t.Context(), h, h.receipt(1, 0, lastEra))
	if !errors.Is(err, ErrNewerRules) || isInvalid(err) || !errors.Is(v.Ready(), ErrNewerRules) {
		t.Errorf("got %v, and then %v", err, v.Ready())
	}
}

// Work blocks ask for the genesis's fee, whatever rules the beacon chain begins with.
func TestTheFeeOfAGenesissVersionCountsOnlyOnceAPayloadIsProved(t *testing.T) {
	h := newHistoryUnder(t, network.DefaultRules())
	v := h.verifier(nil)
	before := v.MinFee()
	if _, err := v.Verify(t.Context(), nil, h.receipt(1, 0, 0)); err != nil || before != 25 || v.MinFee() != 3 {
		t.Errorf("the least fee goes from %s to %s: %v", before, v.MinFee(), err)
	}
}

// A payer may next run while no node can prove anything.
func TestTheProofThatTheFeeHasFallenOutlastsTheProcess(t *testing.T) {
	h, store := newHistoryUnder(t, network.DefaultRules()), new(memory)
	early := h.verifier(store)
	if _, err := h.verifier(store).Verify(t.Context(), nil, h.receipt(1, 0, 0)); err != nil {
		t.Fatal(err)
	}
	if fee := h.verifier(store).MinFee(); fee != 3 {
		t.Errorf("the next run pays %s", fee)
	}
	// One that began before that proof, and saves later, must not take it out.
	if err := early.followTo(t.Context(), h, 1); err != nil || early.saved.validators.Era == 0 || !h.verifier(store).handedOff {
		t.Errorf("the proof was lost with era %d: %v", early.saved.validators.Era, err)
	}
}
