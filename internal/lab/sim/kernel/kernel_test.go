package kernel

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestEventsComeByMomentAndThenInTheOrderOfAdding(t *testing.T) {
	var schedule Schedule[uint64, string]
	var clock uint64
	schedule.Add(7, "late")
	schedule.Add(5, "second")
	schedule.Add(1, "first")
	schedule.Add(5, "third")
	var seen []string
	for event := range schedule.Through(6, &clock) {
		if seen = append(seen, event); event == "second" {
			schedule.Add(clock, "added meanwhile")
		}
	}
	if want := []string{"first", "second", "third", "added meanwhile"}; !slices.Equal(seen, want) || clock != 6 {
		t.Errorf("saw %q, and the clock shows %d", seen, clock)
	}
	if at, found := schedule.Next(); !found || at != 7 {
		t.Errorf("the next event is at %d, %t", at, found)
	}
}

func TestStandInSignaturesAddUpAndFailAsRealOnesDo(t *testing.T) {
	root, one, other := wire.Sum("root"), beacon.Bitmap{1}, beacon.Bitmap{2}
	sum, both := Add([]bls.Signature{SignAll(one, root), SignAll(other, root)}), one.Union(other)
	if !(Scheme{}).SignedByAll(nil, both, root, sum) {
		t.Error("the sum of two signatures is not that of both signers")
	}
	if (Scheme{}).SignedByAll(nil, one, root, sum) || (Scheme{}).SignedByAll(nil, both, wire.Sum("other"), sum) {
		t.Error("a sum passed for other signers, or another message")
	}
}
