package balances

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/apply"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

func TestAnExportCarriesHoldsRefundsAndCountsOverToANewChain(t *testing.T) {
	guest, hotel := address(0), address(1)
	run := func(parent *state.View, want ledger.Outcome, steps ...ledger.Step) (*state.View, ledger.Transfer) {
		t.Helper()
		transfer := ledger.Transfer{Payer: guest, Bundle: &ledger.Bundle{Steps: steps}}
		must(t, transfer.AddSignature(guest, ledger.Signature{}))
		executor := apply.New(parent, apply.Terms{Version: ledger.NewestVersion})
		if outcome, err := executor.Transfer(&transfer); outcome != want || err != nil {
			t.Fatalf("got %s, %v; want %s", outcome, err, want)
		}
		view, err := executor.Seal()
		must(t, err)
		return view, transfer
	}
	file := &network.File{Genesis: network.Genesis{Accounts: []network.Account{{Address: guest, Balance: 1000}}}}
	old, _ := listed(t, file.Genesis)
	old, stay := run(old, ledger.Applied,
		ledger.Step{Kind: ledger.StepHold, From: guest, To: hotel, Amount: 500, DeadlineMs: 1},
		ledger.Step{Kind: ledger.StepPay, From: guest, To: hotel, Amount: 100},
		ledger.Step{Kind: ledger.StepCount, From: hotel, To: hotel})
	sale, err := stay.SaleAt(1)
	must(t, err)
	old, _ = run(old, ledger.Applied, sale.Refund(60, ledger.Reference{1}))

	var text strings.Builder
	written, err := (&exporter{Source: Source{Written: func(uint64, uint64) {}}, network: file, out: &text}).write(t.Context(), old, network.Predecessor{})
	must(t, err)
	named, content, err := importText(t, text.String(), Options{})
	if err != nil || named != written {
		t.Fatalf("%s was written, and %s read: %v", written, named, err)
	}
	next := load(t, named, content)
	run(next, ledger.Declined, sale.Refund(1, ledger.Reference{1}))
	run(next, ledger.Declined, sale.Refund(41, ledger.Reference{2}))
	next, _ = run(next, ledger.Applied, stay.HoldAt(0).Capture(300), sale.Refund(40, ledger.Reference{2}))
	if balance, err := next.Balance(hotel); balance != 300 || err != nil {
		t.Errorf("the hotel holds %s (%v)", balance, err)
	}
	if _, count, err := next.Draft().FeedCount(hotel); count.Entries() != 3 || err != nil {
		t.Errorf("the hotel's count is %d (%v)", count, err)
	}
}
