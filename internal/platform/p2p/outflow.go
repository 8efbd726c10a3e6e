package p2p

import (
	"maps"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

const (
	// An answer is begun only if its share of the pace would bring it within sentWithin. The rest is for a slow line.
	sentWithin = requestTimeout * 2 / 3
	// While other subnets take the whole pace, one more answer only makes them all end later. Nodes that came back
	// together want the same blocks, and can pass on only those that have ended. So the limit is then sentSoonWithin
	// for an answer that needs half of that, until the asker has waited for deferredMax.
	sentSoonWithin, deferredMax = sentWithin / 4, requestTimeout
	// A subnet that was turned away keeps its turn if it asks again within turnKept.
	turnKept = 10 * time.Second
	turnsMax = 256
	// A subnet that has left an answer unread for lagMax in all counts as lagging for laggingLasts.
	lagMax       = 5 * time.Second
	laggingLasts = 10 * time.Minute
)

// outflows keeps four kinds of asker from waiting for one another. An answer that is not read takes room in its
// outflow and none of the pace, so in one queue a few strangers could shut out every peer at no cost.
type outflows struct {
	prompt, lagging, idle, transient *outflow

	mu       sync.Mutex
	laggards map[Subnet]laggard
}

// A laggard is a subnet that has kept an answer waiting. If it did not read that to its end, it is idle until it has read as much.
type laggard struct {
	at        time.Time
	owedBytes int
}

func newOutflows() *outflows {
	return &outflows{
		prompt: newOutflow(), lagging: newOutflow(), idle: newOutflow(), transient: newOutflow(), laggards: map[Subnet]laggard{},
	}
}

func (o *outflows) of(asker Remote) *outflow {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch l := o.laggards[asker.Subnet]; {
	case !asker.IsPeer:
		return o.transient
	case time.Since(l.at) >= laggingLasts:
		return o.prompt
	case l.owedBytes > 0:
		return o.idle
	}
	return o.lagging
}

// ended is told how long the writes of one answer have waited for its asker, and whether they all went out.
func (o *outflows) ended(asker Remote, bytes int, whole bool, lag time.Duration) {
	if !asker.IsPeer {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.laggards, func(_ Subnet, l laggard) bool { return time.Since(l.at) >= laggingLasts })
	l, known := o.laggards[asker.Subnet]
	if lag >= lagMax {
		l.at, known = time.Now(), true
	}
	if whole {
		l.owedBytes = max(l.owedBytes-bytes, 0)
	} else if lag >= lagMax {
		l.owedBytes = max(l.owedBytes, bytes)
	}
	if known {
		o.laggards[asker.Subnet] = l
	}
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

// budget is how many bytes may be sent before a subnet's next answer is through.
func (o *outflow) budget(now time.Time, to Subnet, bytes int, pacer *fairshare.Pacer[Subnet]) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	soon := int(pacer.Pace() * sentSoonWithin.Seconds())
	if mine, waiting := o.turns[to]; bytes > soon/2 && (!waiting || now.Sub(mine.since) < deferredMax) {
		for other := range o.sending {
			if other != to && pacer.IsWaiting(other) {
				return soon
			}
		}
	}
	return int(pacer.Pace() * sentWithin.Seconds())
}

// admit begins an answer, unless more than budget would be sent before it is through. Follow it with release.
func (o *outflow) admit(now time.Time, to Subnet, bytes, budget int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.fits(now, to, bytes, budget) {
		return false
	}
	if o.sending[to] += bytes; bytes >= o.turns[to].bytes {
		delete(o.turns, to)
	}
	return true
}

// wouldAdmit is admit for an answer that has not been made. It begins nothing, but it does keep the subnet's turn.
// A subnet that is alone gets the benefit of the doubt, since it may just have hung up on what is in its way.
func (o *outflow) wouldAdmit(now time.Time, to Subnet, bytes, budget int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.sending) == 1 && o.sending[to] > 0 || o.fits(now, to, bytes, budget)
}

// fits gives the subnet a turn if there is no room. It is called with mu held.
func (o *outflow) fits(now time.Time, to Subnet, bytes, budget int) bool {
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
