package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// cheated is the record of ten equal stakes, of which the first three equivocate early on, and some are
// down from block 60 to 130. Unless boundary is 0, the cheats are out of the set after that block.
// If it is stalled, nothing is seen to be final while the nodes are down.
func cheated(boundary uint64, stalled bool, killed ...int) *record.Record {
	rec := honest()
	rec.Setup.Nodes = slices.Repeat([]record.NodeSetup{{Stake: 1}}, 10)
	rec.Faults = []record.Fault{fault("equivocate", 1, 2, 0, 1, 2), fault("kill", 60, 130, killed...)}
	if boundary > 0 {
		rec.Eras = []record.Era{{AfterMs: timeOf(boundary), Stakes: []uint64{0, 0, 0, 1, 1, 1, 1, 1, 1, 1}}}
	}
	delay := func(atMs *int64) {
		if stalled && timeOf(60) < *atMs && *atMs < timeOf(131) {
			*atMs = timeOf(131)
		}
	}
	rec.Reads = nil
	for i := range rec.Transfers {
		delay(&rec.Transfers[i].Answers[0].AtMs)
	}
	for _, node := range rec.Nodes {
		for i := range node.Statuses {
			delay(&node.Statuses[i].FromMs)
		}
	}
	return rec
}

func live(rec *record.Record) (violations string) {
	var p Promise
	index(rec).checkLive(&p)
	return strings.Join(p.Violations, "\n")
}

func TestTheQuorumIsThatOfTheSetInForce(t *testing.T) {
	for name, c := range map[string]struct {
		boundary uint64
		killed   []int
		quorum   bool
	}{
		"the cheats and one more, 6 of 7":          {30, []int{0, 1, 2, 3}, true},
		"the cheats and one more, 6 of 10":         {0, []int{0, 1, 2, 3}, false},
		"two honest, 5 of 7":                       {30, []int{3, 4}, true},
		"two honest, 8 of 10":                      {0, []int{3, 4}, true},
		"three honest, 4 of 7":                     {30, []int{3, 4, 5}, false},
		"three honest, 7 of 10":                    {0, []int{3, 4, 5}, true},
		"four honest, 3 of 7":                      {30, []int{3, 4, 5, 6}, false},
		"four honest, 6 of 10":                     {0, []int{3, 4, 5, 6}, false},
		"6 of 10, who cannot close their era":      {70, []int{0, 1, 2, 3}, false},
		"6 of 10, at the era's very last block":    {61, []int{0, 1, 2, 3}, false},
		"7 of 10, whose era ends only after this":  {140, []int{3, 4, 5}, true},
		"4 of 7, whose era began before a payload": {2, []int{3, 4, 5}, false},
	} {
		finalizing, stalled := live(cheated(c.boundary, false, c.killed...)), live(cheated(c.boundary, true, c.killed...))
		if c.quorum && (finalizing != "" || !strings.Contains(stalled, "had no outcome")) ||
			!c.quorum && (stalled != "" || !strings.Contains(finalizing, "without a quorum")) {
			t.Errorf("%s: with finality %q, and without %q", name, finalizing, stalled)
		}
	}
}

func TestOnlyACheatMayLoseItsPlaceInTheSet(t *testing.T) {
	rec := cheated(30, false)
	if rec.Eras[0].Stakes[5] = 0; !strings.Contains(live(rec), "node 5") {
		t.Errorf("got %q", live(rec))
	}
}

func TestAnInvalidPayloadMayCostOnlyTheValidatorThatSignedIt(t *testing.T) {
	for name, c := range map[string]struct {
		proposer          int
		proposed, missing int64
		allowed           bool
	}{
		"one for each":              {5, 2, 2, true},
		"more than it proposed":     {5, 1, 2, false},
		"it never proposed":         {5, 0, 1, false},
		"another node proposed":     {6, 2, 1, false},
		"stake, but not validators": {5, 2, 0, false},
	} {
		rec := cheated(30, false)
		spoiling := fault("invalid_payload", 1, 2, 5, 6)
		spoiling.Evidence = []record.Evidence{{Node: c.proposer, Count: c.proposed}}
		rec.Faults = append(rec.Faults, spoiling)
		rec.Eras[0].Stakes[5], rec.Eras[0].Missing = 0, map[int]int64{5: c.missing}
		if got := live(rec); (got == "") != c.allowed || !c.allowed && !strings.Contains(got, "node 5") {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestARunIsVoidIfNodesVotedInAnEraWhoseSetIsNotKnown(t *testing.T) {
	rec := honest()
	rec.Nodes[1].Signatures[50].Era = 1
	if problems := index(rec).problems(Figures{}); !strings.Contains(strings.Join(problems, "\n"), "era 1") {
		t.Errorf("got %q", problems)
	}
}
