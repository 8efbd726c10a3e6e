package rehearse

import (
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestAnEraEndsAtTheTimeOfItsBoundaryBlock(t *testing.T) {
	slots := beacon.Clock{GenesisMs: 1_000_000, SlotMs: 2000}
	first, halfway, later := beacon.Header{Slot: 10}, beacon.Header{Slot: 10, TurnInSlot: beacon.TurnsPerSlot / 2}, beacon.Header{Slot: 12}
	for name, c := range map[string]struct {
		closing beacon.FinalityProof
		wantMs  int64
	}{
		"at the start of its slot":    {beacon.FinalityProof{Certified: first}, 1_020_000},
		"halfway through its slot":    {beacon.FinalityProof{Certified: halfway}, 1_021_000},
		"made final by a later block": {beacon.FinalityProof{Certified: later, Boundaries: []beacon.Header{halfway}}, 1_021_000},
	} {
		if got := boundaryMs(slots, &c.closing); got != c.wantMs {
			t.Errorf("%s: the era ends at %d, want %d", name, got, c.wantMs)
		}
	}
}
