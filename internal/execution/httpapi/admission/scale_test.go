package admission

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
)

func TestALargeMachineGoesOnTakingCallsBesideALateBlock(t *testing.T) {
	race.Bubble(t, func(t *testing.T) {
		g, finish := newGate(t, Config{MemoryBytes: 100 * connectionBytes, Scale: 4}), make(chan error)
		var calls sync.WaitGroup
		var begun atomic.Int32
		g.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			time.Sleep(blockLateAfter)
			for range 20 {
				c := g.connect(shop)
				calls.Go(func() { _ = c.Turn(t.Context(), func() error { begun.Add(1); return <-finish }) })
			}
			if synctest.Wait(); begun.Load() != 4 {
				t.Errorf("%d calls run beside the block, want three and the one that trickles through", begun.Load())
			}
		})).ServeHTTP(nil, nil)
		if synctest.Wait(); begun.Load() != 8 {
			t.Errorf("%d calls run on eight cores", begun.Load())
		}
		close(finish)
		calls.Wait()
	})
}

func TestAMachineIsPressedByWhatIsSlowForTheBlocksThatItMakes(t *testing.T) {
	for scale, allowed := range map[int]time.Duration{1: pressedAfter, 4: 4 * pressedAfter, 8: 4 * pressedAfter} {
		race.Bubble(t, func(t *testing.T) {
			g := newGate(t, Config{Scale: scale})
			for _, took := range []time.Duration{allowed, allowed + time.Millisecond} {
				g.Prefer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(took) })).ServeHTTP(nil, nil)
				if g.pressed.lasts() != (took > allowed) {
					t.Errorf("at scale %d, pressed after a call of %v: %t", scale, took, g.pressed.lasts())
				}
			}
		})
	}
}
