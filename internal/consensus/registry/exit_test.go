package registry

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// declineAnExit adds a payload that declines one validator's exit, and pays another's.
func (h *history) declineAnExit(t *testing.T) (symptom error) {
	payload := ledger.Block{Body: ledger.Body{
		Transfers: []ledger.Transfer{Exit(owner(1), key(1)), Exit(owner(2), key(2))},
		Outcomes:  []ledger.Outcome{ledger.Declined, ledger.Applied},
	}}
	block := &beacon.Block{Header: beacon.Header{Slot: h.slot + 1}, Payloads: []ledger.Block{payload}}
	var err error
	if h.state, err = h.rules.Apply(h.state, beacon.Ref{Slot: h.slot}, block); err != nil {
		t.Fatal(err)
	}
	h.wantStage(t, 2, Exiting)
	if v, _ := h.state.Validator(key(1)); v.Stage != Active {
		return errors.New("the exit was declined, and the validator is leaving")
	}
	return nil
}

func TestADeclinedExitDoesNothing(t *testing.T) {
	if err := newUnderVersion3(equalStakes(3)...).declineAnExit(t); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueADeclinedExitCountsUnderTheOldRules(t *testing.T) {
	knownissue.Shows(t, newHistory(3).declineAnExit(t))
}
