package catchup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestALegCrossesTheLineOnceUnlessItsFirstAskerGivesUp(t *testing.T) {
	for firstLasts, want := range map[time.Duration]int32{time.Hour: 1, time.Second / 2: 2} {
		synctest.Test(t, func(t *testing.T) {
			var in inFlight
			var asked atomic.Int32
			fetch := in.share(func(ctx context.Context, _ hint, _ span) ([]*ledger.Block, error) {
				asked.Add(1)
				if time.Sleep(time.Second); ctx.Err() != nil {
					return nil, ctx.Err()
				}
				return []*ledger.Block{{}}, nil
			})
			first, cancel := context.WithTimeout(t.Context(), firstLasts)
			defer cancel()
			go func() { _, _ = fetch(first, hint{}, span{Count: 1}) }()
			synctest.Wait()
			for range 2 { // Once while it is on its way, and once after it has come.
				if blocks, err := fetch(t.Context(), hint{}, span{Count: 1}); len(blocks) != 1 {
					t.Errorf("got no block: %v", err)
				}
			}
			if in.forget(span{Count: 1}); asked.Load() != want || len(in.legs) > 0 {
				t.Errorf("asked %d times, want %d; %d legs are kept", asked.Load(), want, len(in.legs))
			}
		})
	}
}
