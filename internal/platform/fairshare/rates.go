package fairshare

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

// partiesMax bounds the buckets that are remembered. The least recently used is forgotten first.
const partiesMax = 4096

// Rates holds a token bucket for each party. It outlives connections, so that coming back earns
// nothing. It is safe for concurrent use.
type Rates[Party comparable] struct {
	perSecond float64
	burst     int

	mu      sync.Mutex
	buckets *simplelru.LRU[Party, *rate.Limiter]
}

// NewRates returns buckets that are all full.
func NewRates[Party comparable](perSecond float64, burst int) *Rates[Party] {
	buckets, _ := simplelru.NewLRU[Party, *rate.Limiter](partiesMax, nil) // It fails only for a size below 1.
	return &Rates[Party]{perSecond: perSecond, burst: burst, buckets: buckets}
}

// Of returns a party's bucket.
func (r *Rates[Party]) Of(party Party) *rate.Limiter {
	r.mu.Lock()
	defer r.mu.Unlock()
	bucket, found := r.buckets.Get(party)
	if !found {
		bucket = rate.NewLimiter(rate.Limit(r.perSecond), r.burst)
		r.buckets.Add(party, bucket)
	}
	return bucket
}

// A Pacer shares one token bucket. Each party has one waiter in line for it at a time, so the
// parties take turns however many waiters each has. It is safe for concurrent use.
type Pacer[Party comparable] struct {
	bucket *rate.Limiter
	burst  int
	spent  atomic.Int64

	mu    sync.Mutex // Guards the fields below.
	lines map[Party]*line
	// Both are in tokens a second.
	pace, spare float64
}

// A line is the waiters of one party. It exists while it has any.
type line struct {
	front   chan struct{} // Full while one of them is waiting for the bucket.
	waiters int
}

// NewPacer returns a pacer that hands out at most burst tokens at a time.
func NewPacer[Party comparable](perSecond float64, burst int) *Pacer[Party] {
	return &Pacer[Party]{bucket: rate.NewLimiter(rate.Limit(perSecond), burst), burst: burst, pace: perSecond, lines: map[Party]*line{}}
}

// SetPace changes how many tokens a second are shared.
func (p *Pacer[Party]) SetPace(perSecond float64) { p.set(&p.pace, perSecond) }

// SetSpare changes how many more are shared. They may be withdrawn at any time, so [Pacer.Pace] leaves them out.
func (p *Pacer[Party]) SetSpare(perSecond float64) { p.set(&p.spare, perSecond) }

func (p *Pacer[Party]) set(field *float64, perSecond float64) {
	const lateSeconds = 0.02 // A waiter that wakes so late loses none of the spare tokens.
	p.mu.Lock()
	defer p.mu.Unlock()
	*field = perSecond
	p.bucket.SetLimit(rate.Limit(p.pace + p.spare))
	p.bucket.SetBurst(p.burst + int(p.spare*lateSeconds))
}

// Pace returns how many tokens a second are sure to be shared.
func (p *Pacer[Party]) Pace() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pace
}

// Spent returns how many tokens have been handed out.
func (p *Pacer[Party]) Spent() int64 { return p.spent.Load() }

// IsBusy reports whether any party is in line for tokens.
func (p *Pacer[Party]) IsBusy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.lines) > 0
}

// IsWaiting reports whether a party is in line for tokens.
func (p *Pacer[Party]) IsWaiting(party Party) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lines[party] != nil
}

// Wait returns once the party has been given the tokens, or with an error if ctx would end first.
func (p *Pacer[Party]) Wait(ctx context.Context, party Party, tokens int) error {
	l := p.count(party, 1)
	defer p.count(party, -1)
	select {
	case l.front <- struct{}{}:
		defer func() { <-l.front }()
		err := p.bucket.WaitN(ctx, tokens)
		if err == nil {
			p.spent.Add(int64(tokens))
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Pacer[Party]) count(party Party, change int) *line {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lines[party]
	if l == nil {
		l = &line{front: make(chan struct{}, 1)}
		p.lines[party] = l
	}
	if l.waiters += change; l.waiters == 0 {
		delete(p.lines, party)
	}
	return l
}
