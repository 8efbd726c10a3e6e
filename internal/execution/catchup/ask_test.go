package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// Package fetch tests the mechanism. This tests the figures that the engine gives it.
func TestAnAnswerThatIsArrivingIsNotRacedButADripIs(t *testing.T) {
	const step = 700 * time.Millisecond
	want := fetch.Want{Sources: func() []fetch.Source {
		return []fetch.Source{{Remote: p2p.Remote{ID: "endless"}, Odds: fetch.Named}, {Remote: p2p.Remote{ID: "quick"}}}
	}}
	for bytesPerStep, after := range map[int64]time.Duration{
		0: 3 * time.Second, 250: 3 * time.Second, 90 << 10: 15 * time.Second, 1 << 20: 15 * time.Second,
	} {
		race.Bubble(t, func(t *testing.T) {
			began := time.Now()
			_, from, err := fetch.Get(t.Context(), fetch.New(fetching(nil)), want,
				func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (bool, error) {
					for peer == "endless" && await.Sleep(ctx, step) {
						arrived.Bytes.Add(bytesPerStep)
					}
					return true, ctx.Err()
				})
			if took := time.Since(began); from.ID != "quick" || took != after {
				t.Errorf("at %d bytes a step, %q answered after %v (%v)", bytesPerStep, from.ID, took, err)
			}
		})
	}
}
