package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

const (
	// turnsMax leaves work for two cores while some calls wait for the disk.
	turnsMax = 4
	// turnPatience is short enough that a client is told busy before it gives up and calls again.
	turnPatience = time.Second
)

// turns lets only a few calls work at once, whoever makes them. Go has no priorities: with
// hundreds of calls ready to run, a block would wait behind all of them after each 10 ms of its
// own execution, and the node would miss its votes just when blocks are needed most.
type turns struct {
	way       *rightOfWay
	working   chan struct{}
	queuedMax int64
	patience  time.Duration
	queued    atomic.Int64
}

func newTurns(way *rightOfWay, workingMax, queuedMax int, patience time.Duration) *turns {
	return &turns{way: way, working: make(chan struct{}, workingMax), queuedMax: int64(queuedMax), patience: patience}
}

// take runs work in its turn, or says busy. The work must not wait for a client, or for finality.
func (t *turns) take(ctx context.Context, work func() error) error {
	defer t.queued.Add(-1)
	if t.queued.Add(1) > t.queuedMax || !t.await(ctx) {
		return rest.NewProblem(rest.CodeBusy, "this node has more calls than it can answer; try again shortly, or use another node")
	}
	defer func() { <-t.working }()
	t.way.yield()
	return work()
}

func (t *turns) await(ctx context.Context) bool {
	select {
	case t.working <- struct{}{}:
		return true
	default:
	}
	timer := time.NewTimer(t.patience)
	defer timer.Stop()
	select {
	case t.working <- struct{}{}:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	return false
}
