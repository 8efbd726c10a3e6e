package registry

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestADeclinedExitDoesNothing(t *testing.T) {
	h := newHistory(3)
	payload := ledger.Block{Body: ledger.Body{
		Transfers: []ledger.Transfer{Exit(owner(1), key(1)), Exit(owner(2), key(2))},
		Outcomes:  []ledger.Outcome{ledger.Declined, ledger.Applied},
	}}
	block := &beacon.Block{Header: beacon.Header{Slot: h.slot + 1, Rank: backup}, Payloads: []ledger.Block{payload}}
	var err error
	if h.state, err = h.rules.Apply(h.state, beacon.Ref{Slot: h.slot}, block); err != nil {
		t.Fatal(err)
	}
	h.wantStage(t, 2, Exiting)
	h.wantStage(t, 1, Active)
}
