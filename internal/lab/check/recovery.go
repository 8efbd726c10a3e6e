package check

import (
	"cmp"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// measureRecovery times each return of the quorum after the terminal block, from the moment that the fault
// was undone until an honest node served, as finalized, a block proposed since. If the quorum is lost
// again before that, or the run ends, the clock stops there.
func (r *run) measureRecovery(f *Figures) {
	for _, span := range r.withQuorum(r.eras()) {
		if r.terminalMs == 0 || span.fromMs <= r.terminalMs {
			continue
		}
		fromMs := span.fromMs
		for _, fault := range r.Faults {
			if fault.UntilMs == span.fromMs {
				fromMs = min(fromMs, cmp.Or(fault.UndoneMs, fault.UntilMs))
			}
		}
		f.QuorumReturns++
		f.RecoveryMs = max(f.RecoveryMs, min(r.honestFinalityAfter(fromMs), span.untilMs)-fromMs)
	}
}

func (r *run) honestFinalityAfter(proposedMs int64) (seenMs int64) {
	cheats := make([]bool, len(r.Setup.Nodes))
	for node := range cheats {
		cheats[node] = r.everStruck(node, func(f record.Fault) bool {
			return slices.Contains([]string{"equivocate", "invalid_payload", "flood", "withhold_terminal"}, f.Action)
		})
	}
	seenMs = never
	for s := range r.sightings() {
		if s.View == "finalized" && s.TimeMs >= proposedMs && !cheats[s.node] {
			seenMs = min(seenMs, s.firstMs)
		}
	}
	return seenMs
}

// workRateShare is the work that the winning chain gained from the start to its terminal block, as a share of
// the hashes that miners were set to try in that time. Only a miner that has quit is left out, and not one
// that is down. It is 0 if the handoff was never final.
func (r *run) workRateShare() float64 {
	var atStart, atTerminal uint64
	for _, b := range r.chain {
		if b.Height == 0 || b.TimeMs <= r.Setup.StartMs {
			atStart = b.TotalWork
		}
		atTerminal = b.TotalWork // A payload adds none.
	}
	var hashes float64
	for node, setup := range r.Setup.Nodes {
		if setup.HashesPerSecond == 0 {
			continue
		}
		mining := r.spansWhere(nil, func(atMs int64) bool {
			return !r.everStruck(node, func(f record.Fault) bool { return f.Action == "stop_mining" && r.active(f, atMs) })
		})
		for _, span := range mining {
			hashes += float64(setup.HashesPerSecond) * float64(max(0, min(span.untilMs, r.terminalMs)-span.fromMs)) / 1000
		}
	}
	if hashes == 0 {
		return 0
	}
	return float64(atTerminal-atStart) / hashes
}
