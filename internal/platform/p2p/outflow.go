package p2p

import (
	"maps"
	"sync"
	"time"
)

const (
	// An answer is begun only if its share of the pace would bring it within sentWithin. The rest is for a slow line.
	sentWithin = requestTimeout * 2 / 3
	// A subnet that was turned away keeps its turn if it asks again within turnKept.
	turnKept = 10 * time.Second
	turnsMax = 256
	// A subnet that has left an answer unread for lagMax in all counts as lagging for laggingLasts.
	lagMax       = 5 * time.Second
	laggingLasts = 10 * time.Minute
)

// outflows keeps three kinds of asker from waiting for one another. An answer that is not read takes room in its
// outflow and none of the pace, so in one queue a few strangers could shut out every peer at no cost.
type outflows struct {
	prompt, lagging, transient *outflow

	mu       sync.Mutex
	laggedAt map[Subnet]time.Time
}

func newOutflows() *outflows {
	return &outflows{prompt: newOutflow(), lagging: newOutflow(), transient: newOutflow(), laggedAt: map[Subnet]time.Time{}}
}

func (o *outflows) of(asker Remote) *outflow {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case !asker.IsPeer:
		return o.transient
	case time.Since(o.laggedAt[asker.Subnet]) < laggingLasts:
		return o.lagging
	}
	return o.prompt
}

// waitedFor is told how long the writes of one answer have waited for its asker.
func (o *outflows) waitedFor(asker Remote, lag time.Duration) {
	if lag < lagMax || !asker.IsPeer {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.laggedAt, func(_ Subnet, at time.Time) bool { return time.Since(at) >= laggingLasts })
	o.laggedAt[asker.Subnet] = time.Now()
}

// An outflow decides which paced answers to begin. Those that share the pace finish together, so one too many
// would have them all time out, and their askers all ask again.
type outflow struct {
	mu      sync.Mutex
	sending map[Subnet]int // Bytes, in the answers that are being written.
	turns   map[Subnet]turn
}

// A turn is the claim of a subnet that was turned away with nothing. Room is left for it, or a few subnets that
// asked without a pause could keep every large answer to themselves.
type turn struct {
	bytes          int
	since, askedAt time.Time
}

func newOutflow() *outflow { return &outflow{sending: map[Subnet]int{}, turns: map[Subnet]turn{}} }

// admit begins an answer, unless more than budget would be sent before it is through. Follow it with release.
func (o *outflow) admit(now time.Time, to Subnet, bytes, budget int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.turns, func(_ Subnet, t turn) bool { return now.Sub(t.askedAt) > turnKept })
	mine, waiting := o.turns[to]
	// Subnets share the pace evenly, so none sends more meanwhile than this one does.
	own, others := o.sending[to]+bytes, 0
	for _, theirs := range o.sending {
		others += min(theirs, own)
	}
	for _, t := range o.turns {
		if !waiting || t.since.Before(mine.since) {
			others += min(t.bytes, 2*own) // So asking for a little less is no way past it.
		}
	}
	if others == 0 || others+bytes <= budget {
		if o.sending[to] = own; bytes >= mine.bytes {
			delete(o.turns, to)
		}
		return true
	}
	if !waiting {
		mine.since = now
	}
	if o.sending[to] == 0 && (waiting || len(o.turns) < turnsMax) {
		o.turns[to] = turn{bytes: bytes, since: mine.since, askedAt: now}
	}
	return false
}

func (o *outflow) release(to Subnet, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sending[to] -= bytes; o.sending[to] == 0 {
		delete(o.sending, to)
	}
}
