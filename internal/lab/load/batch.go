package load

import (
	"context"
	"sync"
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

	gathering sync.Mutex
	byNode    map[int]*batch
}

type batch struct {
	node     int
	payments []*payment
	full     chan struct{}
}

// add has a payment's first call go with the next batch, which decides which node gets it.
func (b *batcher) add(ctx context.Context, p *payment) {
	key := anyNode
	if p.till != nil {
		key = p.entry
	}
	b.gathering.Lock()
	defer b.gathering.Unlock()
	next := b.byNode[key]
	if next == nil {
		next = &batch{node: p.entry, full: make(chan struct{})}
		b.byNode[key] = next
		b.calls.Go(func() { b.send(ctx, key, next) })
	}
	if next.payments = append(next.payments, p); len(next.payments) == b.size {
		delete(b.byNode, key)
		close(next.full)
	}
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
	bodies := make([][]byte, len(next.payments))
	for i, p := range next.payments {
		bodies[i] = p.body
	}
	b.Client.SubmitBatch(ctx, next.node, bodies, wait, func(i int, a record.Answer) {
		p := next.payments[i]
		if a = b.noteSubmission(ctx, p, a); a.Final && p.sequel == nil {
			b.end(p)
			return
		}
		p.shared = &submission{a, wait}
		b.calls.Go(func() { b.follow(ctx, p) })
	})
}
