package catchup_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestAStepOfTheClockShowsInItsOffsetBeforeAnyPeerHasAnsweredAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var skew atomic.Int64
		w := newWorld(t)
		w.clock = clock.Skewed(func() time.Duration { return time.Duration(skew.Load()) })
		chain := w.chain().GrowFinal(5)
		w.serve(&server{Chain: chain})
		c := w.join(consensustest.NewStore(w), nil)
		w.awaitLevel(c, chain)
		for _, by := range []time.Duration{-4 * time.Second, 0, -time.Second, 3 * time.Second} {
			skew.Store(int64(by))
			for _, wait := range []time.Duration{0, time.Minute} {
				time.Sleep(wait)
				if got := time.Duration(c.syncer.ClockOffsetMs()) * time.Millisecond; (got - by).Abs() > 100*time.Millisecond {
					t.Errorf("%v after the clock came to be off by %v, it seems off by %v", wait, by, got)
				}
			}
		}
	})
}
