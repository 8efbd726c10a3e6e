package mempool

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The refused transfers are unsigned, so a check of their signatures would show as ErrInvalid.
func TestWhatAPayerCannotAffordCostsNoSignatureCheckAndIsHeldAgainstThePeerOnceAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		balance, fee, amount ledger.Amount
		want                 error
		wasted               int
	}{
		"an empty account":              {balance: 0, fee: 1, amount: 5, want: ErrUnfunded, wasted: 1},
		"fees beyond the balance":       {balance: 10, fee: 10, amount: 5, want: ErrUnfunded},
		"unbacked bids for a full pool": {balance: 1000, fee: 10, amount: 900, want: ErrOutbid},
	} {
		b := newBench(t, 4, vfs.NewMem())
		for payer := byte(100); errors.Is(c.want, ErrFull) && b.Len() < 4; payer++ {
			b.fill(payer, 1)
		}
		first := b.signed(1, func(t *ledger.Transfer) { t.Fee, t.Amount = c.fee, c.amount })
		b.balances[first.Payer] = c.balance
		batch := []ledger.Transfer{first}
		for range 20 {
			next := b.unsigned(1)
			next.Payer, next.Fee, next.Amount = first.Payer, c.fee, c.amount
			batch = append(batch, next)
		}
		reads, wasted := b.reads.Load(), 0
		for i, err := range append(b.AddRemote(batch), b.AddRemote(batch[1:])...) {
			if errors.Is(err, ErrWasted) {
				wasted++
			}
			if i > 0 && !errors.Is(err, c.want) {
				t.Fatalf("%s: transfer %d: %v", name, i, err)
			}
		}
		if reads = b.reads.Load() - reads; wasted != c.wasted || reads > 2 || b.Has(b.id(first)) != (c.balance > 0) {
			t.Errorf("%s: %d were wasted, after %d reads, and the first is held: %t", name, wasted, reads, b.Has(b.id(first)))
		}
	}
}

func TestAPayerWhoWasShortIsHeardAgainAfterTheNextBlock(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	batch := []ledger.Transfer{b.signed(1, nil)}
	b.balances[batch[0].Payer] = 0
	b.AddRemote(batch)
	b.balances[batch[0].Payer] = 100
	b.HeadMoved(nil, b.block())
	b.AddRemote(batch)
	b.wantHeld(batch...)
}

func TestAForgeryUsesUpNoneOfItsPayersMoney(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	genuine := b.signed(1, nil)
	forged := genuine
	forged.Fee = b.TipBalance(genuine.Payer)
	if errs := b.AddRemote([]ledger.Transfer{forged, genuine}); !errors.Is(errs[0], ErrInvalid) || errs[1] != nil {
		t.Error(errs)
	}
}

func TestACopyIsHeldAgainstAPeerOnlyIfItsBlockIsOld(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	waiting, recent, old := b.signed(1, nil), b.signed(2, nil), b.signed(3, nil)
	b.mustSubmit(waiting)
	b.HeadMoved(nil, b.block(recent))
	b.chain[b.id(recent)], b.chain[b.id(old)] = true, true
	for i, err := range b.AddRemote([]ledger.Transfer{waiting, recent, old}) {
		if !errors.Is(err, ErrKnown) || errors.Is(err, ErrWasted) != (i == 2) {
			t.Errorf("transfer %d: %v", i, err)
		}
	}
}
