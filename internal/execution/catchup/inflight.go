package catchup

import (
	"context"
	"sync"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// inFlight keeps a leg from crossing the line twice. While a node catches up, each new head starts another
// fetch of mostly the same blocks. If the line is full, asking again only makes every answer later.
type inFlight struct {
	mu   sync.Mutex
	legs map[span]*flight
}

// A flight is a leg that has been asked for, and not yet imported.
type flight struct {
	landed chan struct{}
	blocks []*ledger.Block // Set before landed is closed, unless the fetch failed.
	// unwatch releases the leg from the context of whoever asked.
	unwatch func() bool
}

type spanFetcher func(context.Context, hint, span) ([]*ledger.Block, error)

// share returns a fetcher whose callers share the answer for a span, until that is forgotten or the first
// caller's context ends. A failure is not shared: each caller then tries for itself.
func (in *inFlight) share(fetch spanFetcher) spanFetcher {
	return func(ctx context.Context, h hint, wanted span) ([]*ledger.Block, error) {
		for {
			f, first := in.join(ctx, wanted)
			if first {
				defer close(f.landed)
				var err error
				if f.blocks, err = fetch(ctx, h, wanted); err != nil {
					in.forget(wanted)
				}
				return f.blocks, err
			}
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-f.landed:
			}
			if f.blocks != nil {
				return f.blocks, nil
			}
		}
	}
}

func (in *inFlight) join(ctx context.Context, wanted span) (_ *flight, first bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if f := in.legs[wanted]; f != nil {
		return f, false
	}
	if in.legs == nil {
		in.legs = map[span]*flight{}
	}
	f := &flight{landed: make(chan struct{}), unwatch: context.AfterFunc(ctx, func() { in.forget(wanted) })}
	in.legs[wanted] = f
	return f, true
}

func (in *inFlight) forget(leg span) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if f := in.legs[leg]; f != nil {
		f.unwatch()
		delete(in.legs, leg)
	}
}
