//go:build e2e

package upgrade

import (
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// mix is a span in which some nodes ran this source, and the rest the release.
type mix struct {
	from, until time.Time
	upgraded    []int
}

// requireRelay fails unless transfers that were given only to nodes of one program got into blocks of the other.
// No wait would show that they did not: a node of the same program proposes a moment later.
func (s shell) requireRelay(rec *record.Record, m mix) {
	s.must(rec.Unspool())
	isNew := func(node int) bool { return slices.Contains(m.upgraded, node) }
	madeByNew := map[string]bool{}
	for _, block := range rec.Blocks {
		madeByNew[block.Hash] = isNew(slices.IndexFunc(rec.Setup.Nodes, func(n record.NodeSetup) bool { return n.FeeAccount == block.FeeAccount }))
	}
	given, crossed := map[bool]int{}, map[bool]int{}
	for _, t := range rec.Transfers {
		outcome := t.Outcome()
		if outcome == nil || t.Kind != record.Ordinary || t.ArrivalMs < m.from.UnixMilli() || outcome.AtMs > m.until.UnixMilli() {
			continue
		}
		sides := map[bool]bool{}
		for _, a := range t.Answers {
			if a.Call == record.Submit || a.Call == record.Resubmit {
				sides[isNew(a.Node)] = true
			}
		}
		if toNew := sides[true]; len(sides) == 1 {
			if given[toNew]++; madeByNew[outcome.Block.Hash] != toNew {
				crossed[toNew]++
			}
		}
	}
	// About half should cross. A tenth allows for the luck of a few dozen proposers.
	for toNew, program := range map[bool]string{false: "the release", true: "this source"} {
		s.Logf("of %d transfers that were given only to %s, the other's blocks took %d", given[toNew], program, crossed[toNew])
		if crossed[toNew] <= given[toNew]/10 {
			s.Errorf("transfers do not pass from %s to the other program", program)
		}
	}
}
