package admission

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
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

// A starved node can go a second without a turn, however few calls it has.
func TestTransfersThatOneTurnCanTakeAreNotRefusedByASlowNode(t *testing.T) {
	const room = 4
	for name, c := range map[string]struct {
		calls, refused int
		stall, took    time.Duration
	}{
		"few":   {calls: room, stall: 2 * patience, took: 2 * patience},
		"crowd": {calls: 3 * room, refused: 2 * room, stall: 2 * patience, took: 2 * patience},
		"stuck": {calls: room, refused: room, stall: time.Minute, took: patience + overdueMax},
	} {
		t.Run(name, func(t *testing.T) {
			race.Bubble(t, func(t *testing.T) {
				g := gateFor(t, 100)
				g.turns.workersMax = 1
				var stall, calls sync.WaitGroup
				defer stall.Wait()
				stall.Go(func() { _ = g.connect(hog).Turn(t.Context(), func() error { time.Sleep(c.stall); return nil }) })
				synctest.Wait()
				var taken, refused atomic.Int64
				joint, began := NewJoint(room, func(items []int) { taken.Add(int64(len(items))) }), time.Now()
				for i := range c.calls {
					calls.Go(func() {
						if errors.Is(joint.Turn(t.Context(), g.connect(shop).Call, i), ErrNoTurn) {
							refused.Add(1)
						}
					})
				}
				if calls.Wait(); int(refused.Load()) != c.refused || int(taken.Load()) != c.calls-c.refused || time.Since(began) != c.took {
					t.Errorf("%d were taken and %d refused, in %v", taken.Load(), refused.Load(), time.Since(began))
				}
			})
		})
	}
}

func TestOverdueTransfersShareOneTurnBesideALateBlock(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		const count = 2 * lateCallsPerSecond
		g := gateFor(t, 2*count)
		g.turns.workersMax = 1
		g.turns.countBlocks(+1)
		time.Sleep(blockLateAfter)
		var taken, turns int
		joint := NewJoint(count, func(items []int) { taken, turns = taken+len(items), turns+1 })
		var calls sync.WaitGroup
		for i := range count {
			calls.Go(func() {
				if err := joint.Turn(t.Context(), g.connect(shop).Call, i); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Microsecond)
		}
		if calls.Wait(); taken != count || turns > lateCallsPerSecond+2 {
			t.Errorf("%d were taken, in %d turns", taken, turns)
		}
	})
}
