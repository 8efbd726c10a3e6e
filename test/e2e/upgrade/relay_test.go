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

// requireRelay fails unless transfers and bundles that were given only to nodes of one program got into blocks of the other.
// No wait would show that they did not: a node of the same program proposes a moment later.
func (s shell) requireRelay(rec *record.Record, m mix) {
	s.must(rec.Unspool())
	isNew := func(node int) bool { return slices.Contains(m.upgraded, node) }
	madeByNew := map[string]bool{}
	for _, block := range rec.Blocks {
		madeByNew[block.Hash] = isNew(slices.IndexFunc(rec.Setup.Nodes, func(n record.NodeSetup) bool { return n.FeeAccount == block.FeeAccount }))
	}
	type way struct{ toNew, bundle bool }
	given, crossed := map[way]int{}, map[way]int{}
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
		if w := (way{sides[true], t.Bundle != nil}); len(sides) == 1 {
			if given[w]++; madeByNew[outcome.Block.Hash] != w.toNew {
				crossed[w]++
			}
		}
	}
	// About half should cross. A tenth allows for the luck of a few dozen proposers.
	for toNew, program := range map[bool]string{false: "the release", true: "this source"} {
		for bundle, kind := range map[bool]string{false: "transfers", true: "bundles"} {
			w := way{toNew, bundle}
			s.Logf("of %d %s that were given only to %s, the other's blocks took %d", given[w], kind, program, crossed[w])
			if crossed[w] <= given[w]/10 {
				s.Errorf("%s do not pass from %s to the other program", kind, program)
			}
		}
	}
}
