package load

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	// gatherFor is the longest that a transfer waits for others to share its call.
	gatherFor = 50 * time.Millisecond
	// anyNode stands for the node of a transfer that may go to whichever its batch goes to.
	anyNode = -1
)

// batcher gathers the arrivals of one load block into calls.
type batcher struct {
	*Merchants
	load, size int

	gathering *crowdLock
	byNode    map[int]*batch
}

type batch struct {
	node    int
	bodies  [][]byte
	answers []chan record.Answer
	full    chan struct{}
	// wait is how long the node may hold the call. It is set before any answer is given.
	wait time.Duration
}

// submit sends a transfer with the next batch, and returns as soon as it has its own answer.
func (b *batcher) submit(ctx context.Context, p *payment) (record.Answer, time.Duration) {
	key := anyNode
	if p.till != nil {
		key = p.entry
	}
	answer := make(chan record.Answer, 1)
	b.gathering.Lock()
	next := b.byNode[key]
	if next == nil {
		next = &batch{node: p.entry, full: make(chan struct{})}
		b.byNode[key] = next
		b.calls.Go(func() { b.send(ctx, key, next) })
	}
	next.bodies, next.answers = append(next.bodies, p.body), append(next.answers, answer)
	if len(next.bodies) == b.size {
		delete(b.byNode, key)
		close(next.full)
	}
	b.gathering.Unlock()
	a := <-answer
	return a, next.wait
}

func (b *batcher) send(ctx context.Context, key int, next *batch) {
	select {
	case <-next.full:
	case <-time.After(gatherFor):
	}
	b.gathering.Lock()
	if b.byNode[key] == next {
		delete(b.byNode, key)
	}
	b.gathering.Unlock()

	wait, release := b.longPoll(b.load)
	defer release()
	next.wait = wait
	b.Client.SubmitBatch(ctx, next.node, next.bodies, wait, func(i int, a record.Answer) { next.answers[i] <- a })
}
