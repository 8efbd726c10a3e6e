package handoff

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// chain returns work blocks with total work 10, 20, 30, 40.
func chain() []ledger.Header {
	headers := []ledger.Header{{Difficulty: 10, TotalWork: 10}}
	for i := range 3 {
		parent := headers[i]
		headers = append(headers, ledger.Header{Parent: parent.Hash(), Height: parent.Height + 1, TimeMs: parent.TimeMs + 5, Difficulty: 10, TotalWork: parent.TotalWork + 10})
	}
	return headers
}

func TestAChainHasOneTerminalBlockAndThenOnlyShadow(t *testing.T) {
	headers := chain()
	for want, rules := range map[string][]Rule{
		"....": {{}, {Threshold: 41}},
		".TSS": {{Threshold: 11}, {Threshold: 20}},
		"..TS": {{Threshold: 21}, {Threshold: 11, Pinned: headers[2].Hash()}},
	} {
		for _, rule := range rules {
			got := []byte("....")
			for i := range headers {
				if rule.Terminal(&headers[i]) {
					got[i] = 'T'
				}
				if rule.Shadow(&headers[i]) {
					got[i] = 'S'
				}
			}
			if string(got) != want {
				t.Errorf("%s: got %s, want %s", rule, got, want)
			}
		}
	}
}

func TestATransitionNeedsATerminalParentAndALaterTime(t *testing.T) {
	headers, rule := chain(), Rule{Threshold: 20}
	for _, parent := range []int{0, 2} {
		if err := rule.CheckTransition(&headers[parent], 100); !errors.Is(err, ErrNotTerminal) {
			t.Errorf("parent %d: %v", parent, err)
		}
	}
	if rule.CheckTransition(&headers[1], 5) == nil || rule.CheckTransition(&headers[1], 6) != nil {
		t.Error("time must rise strictly through the transition")
	}
}

func TestAChangeMayMoveTheEndOfMiningButNotTheBeaconGenesis(t *testing.T) {
	beacon := &network.Beacon{TimeMs: 1}
	from, to := &network.Handoff{Beacon: beacon, Threshold: 20}, &network.Handoff{Beacon: beacon, Threshold: 15}
	if CheckChange(from, to) != nil || CheckChange(from, from) != nil {
		t.Error("a harmless change was refused")
	}
	if CheckChange(from, nil) == nil || CheckChange(from, &network.Handoff{Beacon: &network.Beacon{TimeMs: 2}}) == nil {
		t.Error("a harmful change was taken")
	}
}

// The guess is made before the terminal block has come, and without an overruling it may never be fetched.
func TestTheGuessAtAnOverrulingMissesNoBlockThatAnotherPlanAllows(t *testing.T) {
	terminal := &ledger.Header{Difficulty: 10, TotalWork: 105}
	plans := []network.Plan{{}, {TerminalHash: terminal.Hash()}, {TerminalHash: [32]byte{1}, Threshold: 100}}
	for _, threshold := range []ledger.Work{50, 95, 96, 100, 105, 106} {
		plans = append(plans, network.Plan{Threshold: threshold})
	}
	for _, installed := range plans {
		for _, other := range plans {
			rule, kept := RuleFor(installed), []network.Plan{installed, other}
			needed := !rule.Terminal(terminal) && RuleFor(other).Terminal(terminal)
			if NeedsOverruling(rule, kept, 105, terminal) != needed || needed && !NeedsOverruling(rule, kept, 105, nil) {
				t.Errorf("with %+v installed and %+v kept, an overruling is needed: %t", installed, other, needed)
			}
			stands := (&Overruling{TotalWork: 105, Plans: kept}).CheckTransition(rule, terminal, 1) == nil
			if stands != (needed || rule.Terminal(terminal)) {
				t.Errorf("with %+v installed and %+v kept, the block stands: %t", installed, other, stands)
			}
		}
	}
	if NeedsOverruling(Rule{Threshold: 100}, []network.Plan{{Threshold: 50}, {Threshold: 100}, {Threshold: 200}}, 105, nil) {
		t.Error("a day that was planned three times is overruled, though it came as the last plan said")
	}
}
