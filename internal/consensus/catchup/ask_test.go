package catchup

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// Package hedged tests the mechanism. This tests the figures that the consensus layer gives it.
func TestHowLongASlowPeerHoldsUpAQuestion(t *testing.T) {
	const slot, step = time.Second, 900 * time.Millisecond
	for name, c := range map[string]struct {
		bytesPerStep int64
		unraced      time.Duration
		want         p2p.PeerID
		after        time.Duration
	}{
		"a flowing answer":                {64 << 10, timeoutFor(slot), "slow", 5 * step},
		"a trickle":                       {16 << 10, timeoutFor(slot), "quick", slot},
		"a drip, while votes wait for it": {64 << 10, urgentSlots * slot, "quick", 2 * slot},
	} {
		synctest.Test(t, func(t *testing.T) {
			got := hedge(t.Context(), []p2p.PeerID{"slow", "quick"}, slot, c.unraced,
				func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (bool, error) {
					for i := 0; i < 5 && peer == "slow" && await.Sleep(ctx, step); i++ {
						arrived.Add(c.bytesPerStep)
					}
					return true, ctx.Err()
				})
			if got.from != c.want || got.took != c.after {
				t.Errorf("%s: the answer came from %q after %v", name, string(got.from), got.took)
			}
		})
	}
}

// A server whose places are full takes one back for an asker that has fewer, and resets the answer that was being sent in it.
func TestAnAnswerThatLosesItsPlaceIsAskedForAgainLikeABusyOne(t *testing.T) {
	for name, c := range map[string]struct {
		first   error
		retried bool
	}{
		"busy": {p2p.ErrBusy, true}, "reset by the peer": {&network.StreamError{Remote: true}, true},
		"reset by us": {&network.StreamError{}, false}, "refused": {p2p.ErrRefused, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			next := fmt.Errorf("a range: %w", c.first)
			got := hedgeWhileBusy(t.Context(), []p2p.PeerID{"only"}, time.Second, neverRaced,
				func(context.Context, p2p.PeerID, *atomic.Int64) (_ bool, err error) {
					err, next = next, nil
					return true, err
				})
			if (got.err == nil) != c.retried {
				t.Errorf("%s: %v", name, got.err)
			}
		})
	}
}
