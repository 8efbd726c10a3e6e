package registry

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// signal plays an era in which some validators say whether they are ready for the next rules.
func (h *history) signal(ready bool, validators ...int) {
	h.add(h.slot, beacon.Body{Signs: h.signs(ready, validators...)})
	h.endEra()
}

func (h *history) wantRules(t *testing.T, version ledger.Version, due beacon.Slot) {
	t.Helper()
	if set, change := h.state.Current(), h.state.RuleChange(); set.Version != version || change.DueSlot != due {
		t.Fatalf("era %d has %s and a change due in slot %d, want %s and %d",
			set.Era, set.Version, change.DueSlot, version, due)
	}
}

func TestTheRulesChangeWithAnEraOnceNineTenthsHaveBeenReadyForTheNoticePeriod(t *testing.T) {
	h := newAttended(900, 1, 100)
	h.signal(true, 0)
	h.wantRules(t, ledger.NewestVersion, 0) // 900 of 1,001.
	h.signal(true, 1)
	for range 3 {
		h.wantRules(t, ledger.NewestVersion, 5*eraSlots)
		h.endEra()
	}
	h.wantRules(t, ledger.NewestVersion+1, 0)
	if h.endEra(); h.state.RuleChange() != (RuleChange{}) {
		t.Errorf("being ready for one version counts for the next: %+v", h.state.RuleChange())
	}
}

func TestValidatorsWhoGoBackToTheOldProgramWithdrawTheNotice(t *testing.T) {
	h := newAttended(800, 200)
	h.signal(true, 0, 1)
	h.endEra()
	keys := []bls.PublicKey{key(1)}
	if due := h.rules.SignsDue(h.state, keys, ledger.NewestVersion+1); len(due) != 0 {
		t.Fatalf("one that has said that it is ready must say so again: %v", due)
	}
	h.add(h.slot, beacon.Body{Signs: h.rules.SignsDue(h.state, keys, ledger.NewestVersion)})
	h.endEra()
	h.wantRules(t, ledger.NewestVersion, 0)
	h.signal(true, 1)
	h.wantRules(t, ledger.NewestVersion, 7*eraSlots)
}

// Nodes warn of a change only once its notice is final, so time without finality must not use the notice up.
func TestAStallDoesNotUseUpTheNotice(t *testing.T) {
	h := newAttended(1000)
	h.add(1, beacon.Body{Signs: h.signs(true, 0)})
	h.at(eraSlots)
	h.stalled = true
	h.openEra(100 * eraSlots)
	h.openEra(h.slot + 1)
	h.wantRules(t, ledger.NewestVersion, 102*eraSlots)
}

func TestNoNoticeIsGivenBeforeTheHandoff(t *testing.T) {
	h := newAttended(1000)
	h.add(1, beacon.Body{Signs: h.signs(true, 0)})
	state, err := h.rules.Apply(h.state, beacon.Ref{}, &beacon.Block{Header: beacon.Header{Slot: eraSlots, Rank: backup}})
	if err != nil || state.Next() == nil || state.RuleChange() != (RuleChange{ReadyStake: 1000}) {
		t.Errorf("got %+v, %v", state.RuleChange(), err)
	}
}
