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

func TestASmallRoundAlwaysEndsUnlessARuleIsWeakened(t *testing.T) {
	for _, r := range Rounds() {
		if r.Voters+len(r.Owners) > 4 { // Those take seconds each.
			continue
		}
		if flaw, _ := r.Search(); flaw != r.Want {
			t.Errorf("%s: want %q, got %q", r, r.Want, flaw)
		}
	}
}

func TestTwoCoresOnOneSignerHoldInASmallNetwork(t *testing.T) {
	if result := Search(Case{Validators: 3, Down: 1, Rounds: 3, TwoCores: true, LostDisk: true, Watch: OwnVotes}); !result.AsExpected() {
		t.Error(result)
	}
}

func TestLostRecordsForkNothingUnlessARuleOfWaiversIsWeakened(t *testing.T) {
	for _, c := range WaiverCases() {
		if c.Want == None && (c.Validators > 3 || c.NextEraRounds > 1) || c.Narrow { // Those take seconds each.
			continue
		}
		if result := c.Search(); result.Flaw != c.Want {
			t.Errorf("%s: want %q, got %q after %q", c, c.Want, result.Flaw, result.Trace)
		}
	}
}
