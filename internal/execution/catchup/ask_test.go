package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/hedged"
)

// Package hedged tests the mechanism. This tests the figures that the engine gives it.
func TestAnAnswerThatIsArrivingIsNotRacedButADripIs(t *testing.T) {
	const step = 700 * time.Millisecond
	for bytesPerStep, want := range map[int64]time.Duration{
		0: 3 * time.Second, 250: 3 * time.Second, 90 << 10: 15 * time.Second, 1 << 20: 15 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, from, err := hedged.Fetch(t.Context(), hedging, hedged.InOrder([]string{"endless", "quick"}),
				func(ctx context.Context, peer string, r *hedged.Request) (bool, error) {
					for peer == "endless" && await.Sleep(ctx, step) {
						r.Arrived.Add(bytesPerStep)
					}
					return true, ctx.Err()
				})
			if took := time.Since(began); from != "quick" || took != want {
				t.Errorf("at %d bytes a step, %q answered after %v (%v)", bytesPerStep, from, took, err)
			}
		})
	}
}
