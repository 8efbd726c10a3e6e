package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// askedMax is the most peers that are put one question.
const askedMax = 4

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
func hedge[T any](ctx context.Context, order []p2p.PeerID, slot time.Duration, ask func(context.Context, p2p.PeerID) (T, error)) answer[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	order = order[:min(len(order), askedMax)]
	answers := make(chan answer[T], len(order))
	last := answer[T]{err: errNobody}
	for asked, failed := 0, 0; failed < len(order); {
		var impatience <-chan time.Time
		if asked < len(order) {
			go func(peer p2p.PeerID) {
				ctx, cancel := context.WithTimeout(ctx, timeoutFor(slot))
				defer cancel()
				value, err := ask(ctx, peer)
				answers <- answer[T]{value: value, from: peer, err: err}
			}(order[asked])
			asked, impatience = asked+1, time.After(slot)
		}
		select {
		case <-impatience:
		case last = <-answers:
			if last.err == nil {
				return last
			}
			failed++
		}
	}
	return last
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
