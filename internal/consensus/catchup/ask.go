package catchup

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup/planner"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/hedged"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// askedMax is the most peers that are put one question. It is more than a few subnets can have among the chosen.
	askedMax = 6
	// flowingBytes in a slot show that an answer is coming.
	flowingBytes = 64 << 10
	// urgentSlots is how long a flowing answer goes unraced when votes are waiting for it.
	urgentSlots = 2
	// neverRaced has the next peer asked only when the last has failed or timed out. On a line that is full, an answer
	// seems silent until those before it have drained, so even racing the silent would soon have six share the line.
	neverRaced = time.Duration(math.MaxInt64)
)

// An answer is what came of asking peers.
type answer[T any] struct {
	value T
	from  p2p.PeerID
	took  time.Duration
	err   error
}

func timeoutFor(slot time.Duration) time.Duration { return max(planner.TimeoutSlots*slot, timeoutMin) }

// unracedFor is how long a pursuit leaves a flowing answer the line to itself.
func (s *Syncer) unracedFor(alone bool) time.Duration {
	if alone {
		return neverRaced
	}
	return timeoutFor(s.slot)
}

// hedge asks peers in turn until one answers. It turns to the next as soon as one fails, or has kept silent
// for a slot. An answer that is flowing has the line to itself for as long as unraced says.
func hedge[T any](
	ctx context.Context, order []p2p.PeerID, slot, unraced time.Duration,
	ask func(context.Context, p2p.PeerID, *atomic.Int64) (T, error),
) (got answer[T]) {
	policy := hedged.Policy{
		Review: slot, FlowingBytes: flowingBytes, Unraced: unraced, Timeout: timeoutFor(slot), RequestsMax: askedMax,
	}
	if unraced == neverRaced {
		policy.RequestsMax = 1
	}
	began := time.Now()
	got.value, got.from, got.err = hedged.Fetch(ctx, policy, hedged.InOrder(order[:min(len(order), askedMax)]),
		func(ctx context.Context, peer p2p.PeerID, r *hedged.Request) (T, error) {
			return ask(ctx, peer, &r.Arrived)
		})
	got.took = time.Since(began)
	return got
}

// hedgeWhileBusy is [hedge] for a pursuit, which a busy peer must not end: an honest one is busy whenever it has
// its fill of answers to send, to us or to others. It asks again for as long as it would wait for a silent peer.
// The wait counts as a slow answer, so that fewer are then asked for at once.
func hedgeWhileBusy[T any](
	ctx context.Context, order []p2p.PeerID, slot, unraced time.Duration,
	ask func(context.Context, p2p.PeerID, *atomic.Int64) (T, error),
) answer[T] {
	var busy atomic.Bool
	noting := func(ctx context.Context, peer p2p.PeerID, arrived *atomic.Int64) (T, error) {
		value, err := ask(ctx, peer, arrived)
		if errors.Is(err, p2p.ErrBusy) || p2p.IsCutOff(err) {
			busy.Store(true)
		}
		return value, err
	}
	timeout := timeoutFor(slot)
	for began, retried := time.Now(), false; ; retried = true {
		got := hedge(ctx, order, slot, unraced, noting)
		if retried {
			got.took = timeout
		}
		if got.err == nil || !busy.Swap(false) || time.Since(began) >= timeout || !await.Sleep(ctx, slot/ticksPerSlot) {
			return got
		}
	}
}
