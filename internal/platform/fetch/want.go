package fetch

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// ErrNobody is the result of a want that had no peer to ask.
var ErrNobody = errors.New("there is no peer to ask")

// A Need is a want's place in the queue. The most pressing comes first.
type Need int

const (
	// Vote is for a block that votes may be waiting for.
	Vote Need = iota - 1
	// Next is for what a catch-up cannot go on without.
	Next
	// Ahead is for what a catch-up will need later. It waits for room in the budget.
	Ahead
	// Spare is for what the node may well do without. It gets the room that is left.
	Spare
)

// Odds say how sure a caller is that a source has the thing. Better odds are asked first, whatever the scores.
type Odds int

const (
	// Named is for the peer that told of the thing.
	Named Odds = iota - 1
	// Likely is for a peer whose claims cover it.
	Likely
	// Unlikely is for another peer.
	Unlikely
	// Stranger is for a host that has said nothing of itself.
	Stranger
)

// A Source is a host that may be asked.
type Source struct {
	p2p.Remote
	Odds Odds
}

// A Want describes one thing to fetch. Its functions are called under the fetcher's lock, so they must only look things up.
type Want struct {
	Need Need
	// Place orders the wants of one need, lowest first.
	Place uint64
	// Awaited, unless nil, reports whether what was wanted [Ahead] has become the [Next] thing.
	Awaited func() bool
	// Bytes is a guess at the answer's size, which stands until a sender has announced that.
	Bytes int
	// Sources lists who may be asked now.
	Sources func() []Source
	// SourcesMax, unless zero, is the most of them that are asked. It is for a thing that may not exist.
	SourcesMax int
}

// A want is a [Want] in the queue. The fetcher's lock guards it.
type want struct {
	Want
	// launch makes a request in a goroutine of its own.
	launch   func(*request)
	requests []*request
	trials   map[p2p.PeerID]*trial
	// Each subnet is let in once, with the peers that it has then. Strangers could otherwise call under one new
	// name after another, and the want would neither end nor come back to a peer that was busy.
	subnets map[p2p.Subnet]bool
	asked   int // Sources, each counted once.
	// first says that it has been at the head of the queue for a while, so that it counts as awaited.
	first bool
	// firstAskedAt begins the time for which busy peers are asked again.
	firstAskedAt time.Time
	// sheds counts the requests that were dropped to make room.
	sheds  int
	shedAt time.Time
	// err is the last failure. over is closed when the want has left the queue.
	err  error
	over chan struct{}
}

// A trial is what has come of asking one source for one want.
type trial struct {
	state trialState
	// lost says that its answer was shed for that of another source.
	lost bool
	// againAt is when a source that is busy, or has failed, may be asked again.
	againAt time.Time
}

type trialState int

const (
	untried trialState = iota
	asking
	// pending is for a source that was busy, or whose answer was shed. The want waits for it.
	pending
	// failed is for one that lacked the thing. It is asked again only while another source is busy, or draws its answer out.
	failed
	// spent is for one that drew out an answer that then failed. It is not asked again, so that the want ends.
	spent
)

// Get returns the first answer for which ask gives no error, and its sender. Otherwise it returns the last error.
//
// ask makes one request, counts the answer's bytes in arrived, and checks as much of it as can be checked.
// Its calls overlap, must end when their context does, and have all ended when Get returns.
func Get[T any](
	ctx context.Context, f *Fetcher, wanted Want, ask func(ctx context.Context, peer p2p.PeerID, arrived *p2p.Arrival) (T, error),
) (answer T, from p2p.Remote, err error) {
	if ctx.Err() != nil {
		return answer, from, ctx.Err()
	}
	var askers sync.WaitGroup
	w := &want{
		Want: wanted, trials: map[p2p.PeerID]*trial{}, subnets: map[p2p.Subnet]bool{}, err: ErrNobody, over: make(chan struct{}),
	}
	w.launch = func(r *request) {
		asking, drop := context.WithCancel(ctx)
		r.drop = drop
		askers.Go(func() {
			defer drop()
			got, err := ask(asking, r.from.ID, &r.arrival)
			f.update(func() {
				if ctx.Err() != nil {
					f.remove(w, ctx.Err())
				}
				if f.ended(w, r, err) {
					answer, from = got, r.from
				}
			})
		})
	}
	f.update(func() { f.add(w) })
	select {
	case <-w.over:
	case <-ctx.Done():
		f.update(func() { f.remove(w, ctx.Err()) })
	}
	askers.Wait()
	return answer, from, w.err
}

func (w *want) isOver() bool {
	select {
	case <-w.over:
		return true
	default:
		return false
	}
}

// candidates returns the sources that may be asked now, and whether any is worth waiting for.
func (w *want) candidates(now time.Time, drawnOut bool) (open []Source, waiting bool) {
	all := w.Sources()
	for _, source := range all {
		if w.trials[source.ID] == nil && !w.subnets[source.Subnet] {
			w.trials[source.ID] = new(trial)
		}
	}
	for _, source := range all {
		w.subnets[source.Subnet] = true
		switch t := w.trials[source.ID]; {
		case t == nil:
		case t.state == untried && (w.SourcesMax == 0 || w.asked < w.SourcesMax):
			open = append(open, source)
		case t.state == pending && now.Before(t.againAt):
			waiting = true
		case t.state == pending, t.state == failed && drawnOut && !now.Before(t.againAt):
			open = append(open, source)
		}
	}
	// Those who lacked it may since have got it from the busy one. They are asked only in its pauses, so that the want ends.
	if waiting && !drawnOut && len(open) == 0 && len(w.requests) == 0 {
		return w.candidates(now, true)
	}
	return open, waiting
}
