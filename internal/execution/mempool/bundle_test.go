package mempool

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func keyOf(payer byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{payer}, ed25519.SeedSize))
}

// bundle has one payer pay the fee, and another make so many payments of 5.
func (b *bench) bundle(feePayer, from byte, steps int, bid ledger.Amount) ledger.Transfer {
	t := b.unsigned(0)
	step := ledger.Step{Kind: ledger.StepPay, From: ledger.AddressOf(keyOf(from)), To: ledger.Address{9}, Amount: 5}
	t.Payer, t.Amount, t.Bundle = ledger.AddressOf(keyOf(feePayer)), 0, &ledger.Bundle{Steps: slices.Repeat([]ledger.Step{step}, steps)}
	t.Fee = bid * ledger.Amount(t.Weight())
	t.Sign(b.config.ChainID, keyOf(feePayer))
	if _, err := t.Cosign(b.config.ChainID, keyOf(from)); err != nil {
		b.t.Fatal(err)
	}
	return t
}

func TestABundleComesOutAsItWentInThroughARestartAndAReorg(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	own, relayed := b.bundle(1, 2, 3, 1), b.bundle(3, 3, 16, 1)
	checked, errs := b.CheckAll([]*ledger.Transfer{&own})
	if err := errors.Join(errs[0], b.SubmitAll(0, checked)[0], b.AddRemote([]ledger.Transfer{relayed})[0]); err != nil {
		t.Fatal(err)
	}
	want := func(when string, transfers ...ledger.Transfer) {
		got := b.candidates()
		slices.SortFunc(got, func(a, b ledger.Transfer) int { return cmp.Compare(a.Fee, b.Fee) })
		if !reflect.DeepEqual(got, transfers) || b.waiting.places() != (&ledger.Body{Transfers: transfers}).Weight() {
			t.Errorf("%s, %d places hold %+v", when, b.waiting.places(), got)
		}
	}
	want("at first", own, relayed)
	block := b.mine(own, relayed)
	if want("in a block"); len(b.waiting.bundles) > 0 {
		t.Error("their steps stay")
	}
	b.undo(block)
	want("after a reorg", own, relayed)
	b.flush()
	b.restart(b.config.FS)
	own.Memo = b.candidates()[0].Memo // None decodes as empty.
	relayed.Memo = own.Memo
	want("after a restart", own, relayed)
}

func TestABundleIsRefusedUnlessTheRulesCarryItAllHaveSignedAndEachUnitPays(t *testing.T) {
	old, b := newBench(t, 100, vfs.NewMem()), newBench(t, 100, vfs.NewMem())
	old.config.Version = ledger.Version2
	old.restart(old.config.FS)
	sound, forged, cheap := b.bundle(1, 2, 3, 1), b.bundle(1, 2, 3, 1), b.bundle(1, 2, 3, 1)
	if err := forged.AddSignature(forged.Bundle.Steps[0].From, sound.Bundle.Signatures[1]); err != nil {
		t.Fatal(err)
	}
	cheap.Fee--
	if err := old.AddRemote([]ledger.Transfer{sound})[0]; !errors.Is(err, ErrTooNew) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrWasted) {
		t.Errorf("before version 3: %v", err)
	}
	errs := b.AddRemote([]ledger.Transfer{forged, cheap, sound})
	if !errors.Is(errs[0], ledger.ErrBadSignature) || !errors.Is(errs[1], ErrFeeTooLow) || errs[2] != nil {
		t.Error(errs)
	}
}

func TestABundleRanksByItsFeeForEachUnitAndHoldsItsWeightInPlaces(t *testing.T) {
	b := newBench(t, 40, vfs.NewMem())
	large, bid := b.bundle(1, 2, 16, 2), b.bidding(3, 3)
	if b.mustSubmit(large, bid); b.id(b.candidates()[0]) != b.id(bid) {
		t.Errorf("a fee of %d for %d units goes before 3 for one", large.Fee, large.Weight())
	}
	if taken := b.fill(4, 40); len(taken) != 40-1-large.Weight() {
		t.Errorf("%d more fit", len(taken))
	}
}

func TestAnAccountThatAnothersBundleEmptiesVouchesForNothing(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	waiting, drain := b.signed(2, func(t *ledger.Transfer) { t.Fee = 2 }), b.bundle(1, 2, 2, 1)
	b.balances[waiting.Payer] = 10
	b.mustSubmit(waiting)
	b.balances[waiting.Payer] = 0
	b.mine(drain)
	if err := b.submit(b.signed(2, nil)); !errors.Is(err, ErrUnfunded) || !b.waiting.doubts(waiting.Payer) {
		t.Errorf("its next transfer gets %v, and it is doubted: %t", err, b.waiting.doubts(waiting.Payer))
	}
}

func TestAStrangerWhoNamesAnAccountInADeclinedBundleCastsNoDoubtOnIt(t *testing.T) {
	victim, stranger := ledger.AddressOf(keyOf(2)), ledger.AddressOf(keyOf(1))
	grant := &ledger.Grant{Keys: []ledger.Address{stranger}, Threshold: 1}
	charge := ledger.Step{Kind: ledger.StepPay, From: victim, To: stranger, Amount: 10, Under: grant}
	for _, outcome := range []ledger.Outcome{ledger.Declined, ledger.Applied} {
		b := newBench(t, 100, vfs.NewMem())
		b.balances[victim] = 10
		b.mustSubmit(b.signed(2, func(t *ledger.Transfer) { t.Fee = 2 }))
		named := b.bundle(1, 1, 1, 1)
		named.Bundle.Steps[0] = charge
		block := b.block(named)
		block[0].Block.Body.Outcomes = []ledger.Outcome{outcome}
		if b.HeadMoved(nil, block); b.waiting.doubts(victim) != (outcome == ledger.Applied) {
			t.Errorf("after a charge that was %s, it is doubted: %t", outcome, b.waiting.doubts(victim))
		}
	}
}
