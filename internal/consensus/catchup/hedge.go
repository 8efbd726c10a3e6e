package catchup

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// askedMax is the most peers that are put one question. It is more than a few subnets can have among the chosen.
	askedMax = 6
	// flowingBytes in a slot show that an answer is coming. If it is slow our own line may be full,
	// and a second copy would only slow both.
	flowingBytes = 64 << 10
	// urgentSlots is how long a flowing answer goes unraced when votes are waiting for it.
	urgentSlots = 2
)

var errNobody = errors.New("there is no peer to ask")

// An answer is what came of asking peers.
type answer[T any] struct {
	value T
	from  p2p.PeerID
	err   error
}

func timeoutFor(slot time.Duration) time.Duration { return max(timeoutSlots*slot, timeoutMin) }

// hedge asks peers in turn until one answers. It turns to the next as soon as one fails, or has
// kept silent for a slot, but still listens to the silent: a slow link is no fault.
//
// An answer that is flowing is left the line to itself for as long as unraced says. At its timeout it is not
// dropped: on a full line all would be, each nearly whole, and then asked for again for ever.
func hedge[T any](
	ctx context.Context, order []p2p.PeerID, slot, unraced time.Duration,
	ask func(context.Context, p2p.PeerID, *atomic.Int64) (T, error),
) answer[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order = order[:min(len(order), askedMax)]
	answers := make(chan answer[T], len(order))
	last := answer[T]{err: errNobody}
	var questions []*question
	for failed, flowing := 0, false; failed < len(order); {
		if len(questions) < len(order) && !flowing {
			peer, q := order[len(questions)], &question{askedAt: time.Now()}
			var asking context.Context
			asking, q.drop = context.WithCancel(ctx)
			questions = append(questions, q)
			go func() {
				value, err := ask(asking, peer, &q.arrived)
				answers <- answer[T]{value: value, from: peer, err: err}
			}()
		}
		select {
		case <-time.After(slot):
			flowing = review(questions, unraced, timeoutFor(slot))
		case last = <-answers:
			if last.err == nil {
				return last
			}
			failed, flowing = failed+1, false
		}
	}
	return last
}

// A question is one peer's turn in a hedge.
type question struct {
	askedAt time.Time
	arrived atomic.Int64 // Bytes, since the last review.
	drop    context.CancelFunc
}

// review drops the answers that are overdue and have dried up, and reports whether one is flowing that is not to be raced yet.
func review(questions []*question, unraced, timeout time.Duration) (flowing bool) {
	for _, q := range questions {
		moving, age := q.arrived.Swap(0) >= flowingBytes, time.Since(q.askedAt)
		if age >= timeout && !moving {
			q.drop()
		}
		flowing = flowing || moving && age < unraced
	}
	return flowing
}

// leading lists a peer, and then the others that made these claims.
func leading(first p2p.PeerID, others []claim) []p2p.PeerID {
	order := []p2p.PeerID{first}
	for _, c := range others {
		if c.peer != first {
			order = append(order, c.peer)
		}
	}
	return order
}
