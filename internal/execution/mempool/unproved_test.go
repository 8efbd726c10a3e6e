package mempool

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// misreading gives one balance for everyone, unless it is to be proved.
type misreading struct {
	Ledger

	unproved ledger.Amount
	proofs   int
}

func (m *misreading) TipBalances(payers []ledger.Address, proved bool) []ledger.Amount {
	if !proved {
		return slices.Repeat([]ledger.Amount{m.unproved}, len(payers))
	}
	m.proofs++
	return m.Ledger.TipBalances(payers, proved)
}

func TestNoTransferIsRefusedOnAnUnprovedBalance(t *testing.T) {
	// The second covers the first transfer, and no other.
	for _, unproved := range []ledger.Amount{0, 1} {
		b := newBench(t, 100, vfs.NewMem())
		b.ledger = &misreading{Ledger: b, unproved: unproved}
		var own []*Checked
		var relayed []ledger.Transfer
		for range 3 {
			transfer := b.unsigned(1)
			own, relayed = append(own, &Checked{id: b.id(transfer), transfer: transfer}), append(relayed, b.signed(2, nil))
		}
		if err := errors.Join(append(b.SubmitAll(1, own), b.AddRemote(relayed)...)...); err != nil {
			t.Errorf("with an unproved balance of %s: %v", unproved, err)
		}
	}
}

func TestAPayerWhoIsPlainlyGoodForTheFeeCostsNoProof(t *testing.T) {
	b := newBench(t, 100, vfs.NewMem())
	reads := &misreading{Ledger: b, unproved: 1_000_000}
	b.ledger = reads
	if err := errors.Join(b.submit(b.unsigned(1)), b.AddRemote([]ledger.Transfer{b.signed(2, nil)})[0]); err != nil || reads.proofs > 0 {
		t.Errorf("it took %d proofs (%v)", reads.proofs, err)
	}
}
