package registry

import (
	"maps"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestClaimsReturnStakesAndRefundsButNotWhatSlashingTakes(t *testing.T) {
	underEachVersion(t, func(t *testing.T, version ledger.Version) {
		h := newHistoryUnder(version, 3)
		h.add(4, beacon.Body{Evidence: []beacon.Evidence{h.offence(3, 1)}}, deposit(7, 150), deposit(8, stake-1))
		got := map[ledger.Address]ledger.Amount{}
		for _, claim := range h.state.Claims() {
			got[claim.Payee] += claim.Amount
		}
		want := map[ledger.Address]ledger.Amount{owner(0): stake, owner(2): stake, ledger.BurnAccount: stake, owner(7): 150, owner(8): stake - 1}
		if !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestFromAConvictionToItsPayoutClaimsAndPaymentsAddUpToTheSameForfeits(t *testing.T) {
	const offenders, lost = 13, 5000
	h := newWithLongDelay(equalStakes(60)...)
	want := map[ledger.Address]ledger.Amount{ledger.BurnAccount: offenders * lost}
	for n := range 60 {
		if want[owner(n)] = 10_000; n < offenders {
			want[owner(n)] -= lost
		}
	}
	for h.convict(span(0, offenders)...); h.slot < 2*longDelay; h.pass(16) {
		got := map[ledger.Address]ledger.Amount{}
		maps.Copy(got, h.paid)
		for _, claim := range h.state.Claims() {
			got[claim.Payee] += claim.Amount
		}
		if !maps.Equal(got, want) {
			t.Fatalf("at slot %d: got %v, want %v", h.slot, got, want)
		}
	}
	if burned := h.paid[ledger.BurnAccount]; burned != offenders*lost {
		t.Errorf("%d was burned", burned)
	}
}
