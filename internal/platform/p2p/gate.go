package p2p

import (
	"context"
	"errors"
	"sync"
	"time"
)

// shutWithin keeps a handler that is stuck from holding up a shutdown for ever.
const shutWithin = 10 * time.Second

// A gate keeps handlers from running before their owners are ready, or after
// those have closed the stores that they read.
type gate struct {
	opened chan struct{}

	mu      sync.Mutex // Orders entering and shutting.
	isShut  bool
	running sync.WaitGroup
}

// enter waits for the gate to open. If it returns true, call leave afterwards.
func (g *gate) enter(ctx context.Context) bool {
	select {
	case <-g.opened:
	case <-ctx.Done():
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isShut {
		g.running.Add(1)
	}
	return !g.isShut
}

func (g *gate) leave() { g.running.Done() }

func (g *gate) shut() error {
	g.mu.Lock()
	g.isShut = true
	g.mu.Unlock()
	empty := make(chan struct{})
	go func() {
		g.running.Wait()
		close(empty)
	}()
	select {
	case <-empty:
		return nil
	case <-time.After(shutWithin):
		return errors.New("a handler is still running")
	}
}
