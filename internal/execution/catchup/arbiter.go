package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/headers"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// turnPoll is how often a pursuit that is waiting asks again. Turns change with time as well as with events.
const turnPoll = 50 * time.Millisecond

// An arbiter lets the goroutines that pursue leads wait for their [turns].
type arbiter struct {
	mu    sync.Mutex // Guards turns, and the fields of its bids.
	turns turns
}

func (a *arbiter) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

func (a *arbiter) enter() *bid {
	b := new(bid)
	a.update(func() { a.turns = append(a.turns, b) })
	return b
}

func (a *arbiter) leave(b *bid) {
	a.update(func() { a.turns = slices.DeleteFunc(a.turns, func(other *bid) bool { return other == b }) })
}

// await returns nil once decide says to proceed, and errCrowded if it says to give up.
func (a *arbiter) await(ctx context.Context, decide func(turns, time.Time) turn) error {
	for {
		var t turn
		a.update(func() { t = decide(a.turns, time.Now()) })
		switch t {
		case proceed:
			return nil
		case giveUp:
			return errCrowded
		case wait:
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(turnPoll):
		}
	}
}

// awaitFetch returns once blocks may be asked for. A nil bid never waits.
func (a *arbiter) awaitFetch(ctx context.Context, b *bid) error {
	if b == nil {
		return nil
	}
	return a.await(ctx, func(ts turns, now time.Time) turn {
		t := ts.toFetch(b, now)
		if t == proceed && !b.begun() {
			b.gainedAt = now
		}
		return t
	})
}

func (a *arbiter) gained(b *bid) {
	if b != nil {
		a.update(func() { b.gainedAt = time.Now() })
	}
}

func (a *arbiter) heaviest() (best *headers.Chain) {
	a.update(func() { best = a.turns.heaviest() })
	return best
}

// fetching reports whether the blocks up to that one have been proved, and are being fetched.
func (a *arbiter) fetching(block wire.Hash) (is bool) {
	a.update(func() {
		is = slices.ContainsFunc(a.turns, func(b *bid) bool {
			return b.chain != nil && b.chain.Claimed().Hash() == block
		})
	})
	return is
}
