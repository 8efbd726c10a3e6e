package check

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestCatchingUpIsTimedFromANodesLastFaultAndOnlyWithAQuorum(t *testing.T) {
	fault := func(action string, from, until uint64, targets ...int) record.Fault {
		return record.Fault{Action: action, Part: "both", FromMs: timeOf(from), UntilMs: timeOf(until), Targets: targets}
	}
	// Node 0 serves no head from height 20 to height 40.
	for name, test := range map[string]struct {
		faults    []record.Fault
		wantSlots int64
	}{
		"one kill":         {[]record.Fault{fault("kill", 20, 25, 0)}, 15},
		"a second follows": {[]record.Fault{fault("kill", 20, 25, 0), fault("pause", 30, 35, 0)}, 5},
		"strangers":        {[]record.Fault{fault("kill", 20, 25, 0), fault("strangers", 10, 38, 0)}, 15},
		"no quorum":        {[]record.Fault{fault("kill", 20, 25, 0), fault("kill", 26, 36, 1, 2)}, 5},
	} {
		rec := honest()
		rec.Faults = test.faults
		var kept []record.Status
		for _, s := range rec.Nodes[0].Statuses {
			if s.LastAskedMs < timeOf(20) || s.FromMs > timeOf(40) {
				kept = append(kept, s)
			} else if s.LastAskedMs >= timeOf(40) || s.FromMs+slotMs > timeOf(40) {
				s.FromMs, s.LastAskedMs = timeOf(40), timeOf(40)
				kept = append(kept, s)
			}
		}
		rec.Nodes[0].Statuses = kept
		if got := index(rec).worstCatchUpMs(); got != test.wantSlots*slotMs {
			t.Errorf("%s: %d ms, want %d slots", name, got, test.wantSlots)
		}
	}
}
