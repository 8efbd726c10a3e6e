package fetch

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const (
	// An answer that is flowing is left alone for unracedPatiences, or for votePatiences if votes wait for it.
	unracedPatiences, votePatiences = 5, 2
	// requestsPerWantMax is more than a few subnets can have among the chosen peers.
	requestsPerWantMax = 6
	// An answer is slow if it needs over slowAfter more, which is half of the time that a host gives it.
	slowAfter = 15 * time.Second
	// A want loses shedsMax requests at most, so that it ends.
	shedsMax = 16
	// A probe of a full line can cost a whole answer, so the pause doubles with each that fails.
	probeDoublingsMax = 3
	// A caller's pieces each come from a goroutine, in any order. They are gathered for so long, or the last might take all the room.
	gatherFor = 2 * time.Millisecond
)

// Config is what a Fetcher needs.
type Config struct {
	// Patience is how long a peer may be silent before another is asked too. It must cover a round trip.
	Patience time.Duration
	// Timeout is how long one that is silent, or busy, is waited for.
	Timeout time.Duration
	// CutOffIsBusy has a peer that resets its answer asked again, like a busy one. See [p2p.IsCutOff].
	CutOffIsBusy bool
	// ShortQueue orders only about a second of a narrow line. It is for connections on which certificates wait behind the answers.
	ShortQueue bool
	// DiscardedBytes, unless nil, is [p2p.Host.DiscardedBytes].
	DiscardedBytes func() int64
	// NoteDownlink, unless nil, is [p2p.Host.NoteDownlink].
	NoteDownlink func(bytesPerSecond float64)
}

// A Fetcher shares one line among many wants. It is safe for concurrent use, and needs no goroutine while it is idle.
type Fetcher struct {
	config Config

	mu     sync.Mutex // Guards the fields below, and the wants.
	queue  []*want
	line   line
	scores *simplelru.LRU[origin, score]
	idle   chan struct{} // Closed, and then nil, when the queue empties.
	// gathering says that pieces which are wanted [Ahead] wait for others to join them.
	gathering bool
	// settled says that a tick has passed since the queue was empty. Until then a lone source may only be the first of many.
	settled bool
}

// New returns a fetcher that knows nothing of the line or the peers.
func New(config Config) *Fetcher {
	scores, _ := simplelru.NewLRU[origin, score](scoresMax, nil) // It fails only for a size below 1.
	return &Fetcher{config: config, scores: scores}
}

// update makes a change, and then whatever requests it calls for.
func (f *Fetcher) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	now := time.Now()
	f.dispatch(now)
	switch {
	case len(f.queue) > 0 && f.idle == nil:
		f.line.meter, f.line.discarded = newMeter(now, f.lineBytes()), newMeter(now, 0)
		f.line.discardedBytes, f.idle = f.discardedBytes(), make(chan struct{})
		go f.tick(f.idle)
	case len(f.queue) == 0 && f.idle != nil:
		close(f.idle)
		f.idle, f.settled = nil, false
	}
}

func (f *Fetcher) tick(idle chan struct{}) {
	ticker := time.NewTicker(f.config.Patience / ticksPerPatience)
	defer ticker.Stop()
	for {
		select {
		case <-idle:
			return
		case <-ticker.C:
			f.update(func() {
				if f.idle == idle {
					f.review(time.Now())
				}
			})
		}
	}
}

func (f *Fetcher) add(w *want) {
	if now := time.Now(); w.Need >= Ahead {
		if now.Sub(f.line.usedAt) >= scoreLasts {
			f.line.width, f.line.owedBytes, f.line.failedProbes, f.line.lastPieceBytes = 0, 0, 0, 0
		}
		f.line.usedAt = now
	}
	if w.Need == Ahead && !f.gathering {
		f.gathering = true
		time.AfterFunc(gatherFor, func() { f.update(func() { f.gathering = false }) })
	}
	f.queue = append(f.queue, w)
	slices.SortStableFunc(f.queue, func(a, b *want) int { return cmp.Or(cmp.Compare(a.Need, b.Need), cmp.Compare(a.Place, b.Place)) })
}

// remove ends a want, unless it has ended, and drops its requests.
func (f *Fetcher) remove(w *want, err error) {
	if w.isOver() {
		return
	}
	f.queue = slices.DeleteFunc(f.queue, func(other *want) bool { return other == w })
	for _, r := range w.requests {
		f.line.abandon(r)
		r.drop()
	}
	w.requests, w.err = nil, err
	close(w.over)
}

// requests yields those that are out, in the order of the queue.
func (f *Fetcher) requests(yield func(*request) bool) {
	for _, w := range f.queue {
		for _, r := range w.requests {
			if !yield(r) {
				return
			}
		}
	}
}

func (f *Fetcher) lineBytes() int64 {
	bytes := f.line.endedBytes
	for r := range f.requests {
		bytes += r.arrival.Bytes.Load()
	}
	return bytes
}

func (f *Fetcher) discardedBytes() int64 {
	if f.config.DiscardedBytes == nil {
		return 0
	}
	return f.config.DiscardedBytes()
}

func (f *Fetcher) unraced(w *want) time.Duration {
	if w.Need == Vote {
		return votePatiences * f.config.Patience
	}
	return unracedPatiences * f.config.Patience
}

// ended takes the result of a request, and reports whether it is the want's answer.
func (f *Fetcher) ended(w *want, r *request, err error) (answers bool) {
	if w.isOver() {
		return false
	}
	now := time.Now()
	if err == nil {
		f.answered(w, r, now)
		return true
	}
	if r.shed {
		return false
	}
	f.withdraw(w, r)
	t := w.trials[r.from.ID]
	// A failure that comes just before the patience ends has wasted as much time as a stall.
	took, busy := now.Sub(r.began), errors.Is(err, p2p.ErrBusy) || f.config.CutOffIsBusy && p2p.IsCutOff(err)
	if took > f.config.Patience/2 && !busy || took > f.config.Patience*3/4 {
		f.lower(r.from, 0, now)
	}
	switch w.err = err; {
	case busy && r.began.Sub(w.firstAskedAt) < f.config.Timeout:
		*t = trial{state: pending, againAt: now.Add(f.config.Patience / ticksPerPatience / 2)}
	case took < f.unraced(w):
		*t = trial{state: failed, againAt: now.Add(f.config.Patience)}
	default:
		t.state = spent
	}
	return false
}

func (f *Fetcher) withdraw(w *want, r *request) {
	f.line.abandon(r)
	w.requests = slices.DeleteFunc(w.requests, func(other *request) bool { return other == r })
}

func (f *Fetcher) answered(w *want, r *request, now time.Time) {
	took := now.Sub(r.began)
	if w.Need >= Ahead && len(f.queue) > 1 || f.line.width > 0 {
		f.line.width = max(f.line.width, perSecond(f.lineBytes()-r.lineBytes, took), 1)
	}
	if w.Need == Ahead {
		if f.line.lastPieceBytes = r.arrival.Bytes.Load(); f.config.NoteDownlink != nil {
			f.config.NoteDownlink(f.line.width)
		}
	}
	if r.probes && len(w.requests) > 1 {
		f.line.failedProbes = 0
	}
	for other := range f.requests {
		if other.began.Before(r.began) {
			other.rivalSpeed = max(other.rivalSpeed, perSecond(r.arrival.Bytes.Load(), took), 1)
		}
	}
	for _, loser := range w.requests {
		if loser.began.Before(r.began) {
			f.lower(loser.from, loser.average(now), now)
		}
	}
	for _, other := range f.queue { // A peer that was busy with this answer has a place again.
		if t := other.trials[r.from.ID]; t != nil && t.state == pending {
			t.againAt = now
		}
	}
	f.credit(w, r, now)
	f.remove(w, nil)
}
