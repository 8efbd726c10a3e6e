package httpapi

import (
	"runtime"
	"sync/atomic"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// turnsPerCore leaves work for a core while one call waits for the disk.
	turnsPerCore = 2
	// queuedMax is about a fifth of a second of one core's work.
	queuedMax = 2048
)

// turns lets only a few calls work at once, whoever makes them. Go has no priorities: with
// thousands of calls ready to run, a block would wait behind all of them after each 10 ms of its
// own execution, and the node would miss its votes just when blocks are needed most.
type turns struct {
	working chan struct{}
	queued  atomic.Int64
}

func newTurns() *turns {
	return &turns{working: make(chan struct{}, turnsPerCore*runtime.GOMAXPROCS(0))}
}

// take runs work in its turn, or says busy. The work must not wait for a client, or for finality.
func (t *turns) take(work func() error) error {
	defer t.queued.Add(-1)
	if t.queued.Add(1) > queuedMax {
		return rest.NewProblem(rest.CodeBusy, "this node has more calls than it can answer; try again shortly, or use another node")
	}
	t.working <- struct{}{}
	defer func() { <-t.working }()
	return work()
}
