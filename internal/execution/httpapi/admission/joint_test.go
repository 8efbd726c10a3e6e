package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestWaitingCallsShareATurnButAHogGainsNothingByOthersTurns(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const greedy = "198.51.100.1"
		g := gateFor(t, 100)
		g.turns.workersMax = 1
		var groups [][]string
		joint := NewJoint(4, func(items []string) { groups = append(groups, slices.Sorted(slices.Values(items))) })
		var calls sync.WaitGroup
		calls.Go(func() { _ = g.connect(greedy).Turn(t.Context(), func() error { time.Sleep(patience / 2); return nil }) })
		for _, address := range []string{greedy, greedy, greedy, greedy, greedy, shop, shop, "203.0.113.1"} {
			synctest.Wait()
			calls.Go(func() {
				if err := joint.Turn(t.Context(), g.connect(address).Call, address); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
		want := [][]string{{shop, shop, "203.0.113.1"}, {greedy, greedy, greedy, greedy}, {greedy}}
		if !slices.EqualFunc(groups, want, slices.Equal) {
			t.Error(groups)
		}
	})
}
