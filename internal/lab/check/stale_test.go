package check

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// Each record shows node 1 serving a head that the winning chain left over a minute before.
func TestAStaleHeadIsSeenWhateverElseGoesWrong(t *testing.T) {
	stale := func(r *record.Record) { r.Nodes[1].Statuses[65].Head = ref("head", 30) }
	for name, doctor := range map[string]func(*record.Record){
		"with no fault": stale,
		"with a cut and an attacker": func(r *record.Record) {
			r.Faults = []record.Fault{fault("partition", 20, 140, 1), fault("equivocate", 20, 140, 0)}
			stale(r)
		},
		"in a stall": func(r *record.Record) {
			r.Faults = []record.Fault{fault("kill", 29, 95, 0, 2)}
			stall(r, 130_000)
			stale(r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rec := honest()
			if doctor(rec); Run(rec, false).Promises["labelled"].Held {
				t.Error("the checker says that `labelled` held")
			}
		})
	}
}
