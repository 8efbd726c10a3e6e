package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// calmAfterSlots is how long after a fault a node may still owe its syncing to that.
const calmAfterSlots = 16

// idleSyncingMs is the most time in all for which one upgraded node said syncing while no fault but attackers from
// outside was on any node, or had lately been. An attacker who can do that in short spells breaks no promise.
func (r *run) idleSyncingMs() (worstMs int64) {
	for _, node := range r.Nodes {
		var totalMs int64
		for _, s := range node.Statuses {
			lately := interval{s.LastAskedMs - calmAfterSlots*r.Setup.SlotMs, s.LastAskedMs}
			troubles := func(f record.Fault) bool { return lately.overlaps(f) && !fromOutside(f) }
			if s.Syncing && !r.legacyAt(node.Index, s.FromMs) && !slices.ContainsFunc(r.Faults, troubles) {
				totalMs += max(0, s.LastAskedMs-s.FromMs)
			}
		}
		worstMs = max(worstMs, totalMs)
	}
	return worstMs
}
