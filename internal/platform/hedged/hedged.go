// Package hedged fetches one thing from whichever of several peers supplies it first. Both layers catch up with it.
//
// The idea is the hedged request of Dean and Barroso ("The Tail at Scale", 2013): ask one peer, and ask the next
// as well if the first is slow. It departs from that in watching the bytes arrive. When an answer is slow because
// our own line is full, a second copy would only slow both, so an answer that is flowing is left alone for a while.
//
// It promises that:
//   - A peer that fails delays nothing, and one that is silent delays the fetch by one [Policy.Review].
//   - A peer that drips its answer delays the fetch by [Policy.Unraced] and one review at most.
//   - A slow answer is still taken if it comes first, and is never dropped while it flows, unless it is a probe.
//   - Peers that drip cannot hold every place. Beyond those a further peer is probed, which shows whose line is slow.
package hedged

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// ErrNobody is the result of a fetch that had no peer to ask.
var ErrNobody = errors.New("there is no peer to ask")

// A Policy says when another peer is asked.
type Policy struct {
	// Review is how often the requests that are out are looked at. If none is flowing, one more is made.
	Review time.Duration
	// FlowingBytes between two reviews show that an answer is coming.
	FlowingBytes int64
	// Unraced is the age up to which a flowing answer has the line to itself.
	Unraced time.Duration
	// Timeout is the age from which a request is dropped as soon as its answer is not flowing.
	Timeout time.Duration
	// RequestsMax may be out at once.
	RequestsMax int
	// ProbesMax more may be out, once the first is older than Unraced. A probe is kept only while it comes clearly
	// faster than all before it, which it cannot if our own line is full. The next after one that did not waits for Unraced.
	ProbesMax int
}

// A Request is one peer's part in a fetch.
type Request struct {
	// Arrived counts the bytes of the answer. Whoever reads them adds to it.
	Arrived atomic.Int64

	stalled  atomic.Bool
	began    time.Time
	reviewed int64 // What had arrived by the last review.
	drop     context.CancelFunc
}

// Stalled reports whether the last review found the request too slow to be relied on.
func (r *Request) Stalled() bool { return r.stalled.Load() }

// speed is in bytes a second since the request was made, so that a burst during a probe gains a dripper nothing.
func (r *Request) speed() float64 { return float64(r.Arrived.Load()) / time.Since(r.began).Seconds() }

// dropSlowProbes reports whether there were any. A probe has one review for its round trip, and is judged from the second.
func (p *Policy) dropSlowProbes(requests []*Request) (dropped bool) {
	const clearly = 1.5
	fastest := 0.0
	for i, r := range requests {
		if i >= p.RequestsMax && time.Since(r.began) > p.Review*3/2 && r.speed() <= clearly*fastest {
			r.drop()
			dropped = true
		}
		fastest = max(fastest, r.speed())
	}
	return dropped
}

// hasRoom reports whether one more request may be made beside those that are out.
func (p *Policy) hasRoom(out []*Request, probeDroppedAt time.Time) bool {
	if len(out) < p.RequestsMax {
		return true
	}
	newest := out[len(out)-1]
	judged := len(out) == p.RequestsMax || time.Since(newest.began) >= p.Unraced
	return judged && len(out) < p.RequestsMax+p.ProbesMax &&
		time.Since(out[0].began) >= p.Unraced && time.Since(probeDroppedAt) >= p.Unraced
}

// review reports whether any of the requests can be relied on, and drops those that are overdue.
func (p *Policy) review(requests []*Request) (reliable bool) {
	for _, r := range requests {
		arrived, age := r.Arrived.Load(), time.Since(r.began)
		flowing := arrived-r.reviewed >= p.FlowingBytes
		r.reviewed = arrived
		r.stalled.Store(!flowing || age >= p.Unraced)
		if !flowing && age >= p.Timeout {
			r.drop()
		}
		reliable = reliable || !r.Stalled()
	}
	return reliable
}

// Fetch asks the peers that next yields, and returns the first answer that is no error, or else the last
// error. It calls next again whenever it wants another peer, even if there was none before.
// Calls of ask overlap, must end when their context does, and have all ended when Fetch returns.
func Fetch[Peer, Answer any](
	ctx context.Context, policy Policy,
	next func() (Peer, bool), ask func(context.Context, Peer, *Request) (Answer, error),
) (Answer, Peer, error) {
	type outcome struct {
		request *Request
		answer  Answer
		peer    Peer
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	var askers sync.WaitGroup
	defer askers.Wait()
	defer cancel()
	outcomes := make(chan outcome, policy.RequestsMax+policy.ProbesMax)
	reviews := time.NewTicker(policy.Review)
	defer reviews.Stop()
	var out []*Request
	var probeDroppedAt time.Time
	last := outcome{err: ErrNobody}
	for reliable := false; last.err != nil; {
		if !reliable && policy.hasRoom(out, probeDroppedAt) && ctx.Err() == nil {
			if peer, found := next(); found {
				asking, drop := context.WithCancel(ctx)
				request := &Request{began: time.Now(), drop: drop}
				out = append(out, request)
				reviews.Reset(policy.Review)
				askers.Go(func() {
					answer, err := ask(asking, peer, request)
					outcomes <- outcome{request, answer, peer, err}
				})
			}
		}
		if len(out) == 0 {
			break
		}
		select {
		case <-reviews.C:
			if reliable = policy.review(out); policy.dropSlowProbes(out) {
				probeDroppedAt = time.Now()
			}
		case last = <-outcomes:
			out = slices.DeleteFunc(out, func(r *Request) bool { return r == last.request })
			reliable = slices.ContainsFunc(out, func(r *Request) bool { return !r.Stalled() })
		}
	}
	if last.err != nil && ctx.Err() != nil {
		last.err = ctx.Err()
	}
	return last.answer, last.peer, last.err
}

// InOrder yields the peers of a list, for [Fetch].
func InOrder[Peer any](peers []Peer) func() (Peer, bool) {
	return func() (peer Peer, found bool) {
		if found = len(peers) > 0; found {
			peer, peers = peers[0], peers[1:]
		}
		return peer, found
	}
}
