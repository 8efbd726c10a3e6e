package catchup

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

func inOrder(need fetch.Need, peers ...p2p.PeerID) fetch.Want {
	return fetch.Want{Need: need, Sources: func() (sources []fetch.Source) {
		for i, peer := range peers {
			sources = append(sources, fetch.Source{Remote: p2p.Remote{ID: peer}, Odds: fetch.Odds(i)})
		}
		return sources
	}}
}

// Package fetch tests the mechanism. This tests the figures that the consensus layer gives it.
func TestHowLongASlowPeerHoldsUpAQuestion(t *testing.T) {
	const slot, step = time.Second, 900 * time.Millisecond
	for name, c := range map[string]struct {
		bytesPerStep int64
		need         fetch.Need
		want         p2p.PeerID
		after        time.Duration
	}{
		"a flowing answer":                {64 << 10, fetch.Next, "slow", 5 * step},
		"a trickle":                       {16 << 10, fetch.Next, "quick", slot},
		"a drip, while votes wait for it": {64 << 10, fetch.Vote, "quick", 2 * slot},
	} {
		race.Bubble(t, func(t *testing.T) {
			began := time.Now()
			_, from, _ := fetch.Get(t.Context(), fetch.New(fetching(slot)), inOrder(c.need, "slow", "quick"),
				func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (bool, error) {
					for i := 0; i < 5 && peer == "slow" && await.Sleep(ctx, step); i++ {
						arrived.Bytes.Add(c.bytesPerStep)
					}
					return true, ctx.Err()
				})
			if took := time.Since(began); from.ID != c.want || took != c.after {
				t.Errorf("%s: the answer came from %q after %v", name, string(from.ID), took)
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
		race.Bubble(t, func(t *testing.T) {
			next := fmt.Errorf("a range: %w", c.first)
			_, _, err := fetch.Get(t.Context(), fetch.New(fetching(time.Second)), inOrder(fetch.Next, "only"),
				func(context.Context, p2p.PeerID, *p2p.Arrival) (_ bool, err error) {
					err, next = next, nil
					return true, err
				})
			if (err == nil) != c.retried {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
