package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// redialMs is how long a node may take to find its peers again after a fault.
const redialMs = 30_000

// checkLegacyTakes requires that a legacy node takes each valid transfer while it has an upgraded peer. The merchant
// would go on to another node, and the transfer be finalized all the same, so no other check sees a refusal.
func (r *run) checkLegacyTakes(p *Promise, t *record.Transfer) {
	if !t.ViaLegacy {
		return
	}
	first := slices.IndexFunc(t.Answers, func(a record.Answer) bool { return a.Call == record.Submit })
	if first < 0 {
		return
	}
	a := &t.Answers[first]
	if !r.legacyAt(a.Node, a.AskedMs) { // It has upgraded, and is now judged as any other node that catches up.
		return
	}
	p.require(a.Code == "" || !r.surelyHasUpgradedPeer(a.Node, interval{a.AskedMs - redialMs, a.AtMs}),
		"legacy node %d refused transfer %.8s as %s at %s, though it had an upgraded peer", a.Node, t.ID, a.Code, r.at(a.AtMs))
}

// surelyHasUpgradedPeer goes by the faults, not by the node's own word: none was on the node or on over half of
// the upgraded ones, which are also all that a cut can then have taken from it.
func (r *run) surelyHasUpgradedPeer(node int, span interval) bool {
	away := func(node int) bool {
		return r.everStruck(node, func(f record.Fault) bool { return span.overlaps(f) && !fromOutside(f) })
	}
	var upgraded, gone int
	for other, setup := range r.Setup.Nodes {
		if !setup.Legacy {
			if upgraded++; away(other) {
				gone++
			}
		}
	}
	return !away(node) && 2*gone <= upgraded
}
