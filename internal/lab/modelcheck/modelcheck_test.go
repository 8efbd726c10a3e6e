package modelcheck

import "testing"

// The full searches take minutes, and are `larchmont-lab modelcheck`.

func TestTheRulesHoldInASmallNetwork(t *testing.T) {
	if result := Search(Case{Validators: 4, Dishonest: 1, Rounds: 3}); !result.AsExpected() {
		t.Error(result)
	}
}

func TestEachWeakenedRuleHasACounterexample(t *testing.T) {
	for _, c := range Cases() {
		if c.Want == None || c.Imports > 1 { // Those take seconds each.
			continue
		}
		if result := Search(c); !result.AsExpected() {
			t.Errorf("want %q; got %s", c.Want, result)
		}
	}
}
