package link

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	segmentBytes = 1460
	// retransmitFloor is what Linux adds to a round trip before it sends a segment again.
	retransmitFloor = 200 * time.Millisecond
	retransmitsMax  = 6
	// goldenRatio spreads small numbers over all of a seed's bits.
	goldenRatio = 0x9e3779b97f4a7c15
)

// Layer is one of the two peer-to-peer networks.
type Layer uint8

// The layers, which may be ORed together.
const (
	Engine Layer = 1 << iota
	Consensus
)

// Range is the least and the greatest one-way delay.
type Range struct{ Min, Max time.Duration }

// Rule harms the links of some nodes while it is in force.
type Rule struct {
	Targets map[int]bool
	Layers  Layer
	// Loss is the share of segments lost to and from any target. If it and Jitter are zero the
	// rule is a partition: nothing passes between the targets and the rest or, with
	// OneWay, nothing from the rest to the targets.
	Loss   float64
	OneWay bool
	// Burst, unless zero, loses that share of the time in stretches this long. Only packets can be lost so.
	Burst time.Duration
	// Jitter holds each packet to and from a target up by a random part of that share of its link's delay. Streams are spared.
	// A packet waits for the one before it, as in a queue, unless Reorder lets it pass.
	Jitter  float64
	Reorder bool

	bites atomic.Int64
}

// Bites counts the writes, dials and packets that the rule has held up or lost.
func (r *Rule) Bites() int64 { return r.bites.Load() }

// outside is the far end of a connection that another host's proxy has opened. That proxy adds the
// delay and applies the rules, so only the line of the node that was called is left to pass.
const outside = -1

// path is one direction of a connection.
type path struct {
	from, to int
	layer    Layer
}

func (p path) reversed() path { return path{p.to, p.from, p.layer} }

func (r *Rule) touches(p path) bool {
	return r.Layers&p.layer != 0 && (r.Targets[p.from] || r.Targets[p.to])
}

func (r *Rule) cuts(p path) bool {
	if !r.touches(p) {
		return false
	}
	if r.Loss > 0 || r.Jitter > 0 {
		return r.Loss >= 1
	}
	return r.Targets[p.from] != r.Targets[p.to] && (r.Targets[p.to] || !r.OneWay)
}

// Network holds the delays and rules that one host's proxies share.
type Network struct {
	seed   uint64
	delays Range
	nodeAt func(address string) (node int, known bool)
	// lines has each node's, if bitsPerSecond is not zero.
	lines         []lines
	bitsPerSecond uint64
	// remote has, for the nodes whose lines another host keeps, the address of a proxy of theirs.
	remote map[int]string

	changing sync.Mutex // Serialises writers of inForce.
	inForce  atomic.Pointer[ruleSet]
}

// ruleSet is immutable. Its channel is closed when another replaces it.
type ruleSet struct {
	rules    []*Rule
	replaced chan struct{}
}

// NewNetwork gives each pair of nodes a fixed delay from the range, by the seed.
// nodeAt tells which node listens at a host:port; no other address can be dialled.
func NewNetwork(seed uint64, delays Range, nodeAt func(address string) (node int, known bool)) *Network {
	n := &Network{seed: seed, delays: delays, nodeAt: nodeAt}
	n.inForce.Store(&ruleSet{replaced: make(chan struct{})})
	return n
}

// Impose puts a rule in force, on old connections as on new, until lift is called.
func (n *Network) Impose(r *Rule) (lift func()) {
	n.change(func(rules []*Rule) []*Rule { return append(rules, r) })
	return func() {
		n.change(func(rules []*Rule) []*Rule {
			return slices.DeleteFunc(rules, func(other *Rule) bool { return other == r })
		})
	}
}

func (n *Network) change(edit func([]*Rule) []*Rule) {
	n.changing.Lock()
	defer n.changing.Unlock()
	old := n.inForce.Load()
	n.inForce.Store(&ruleSet{rules: edit(slices.Clone(old.rules)), replaced: make(chan struct{})})
	close(old.replaced)
}

func (n *Network) delay(p path) time.Duration {
	if p.from == outside || p.to == outside {
		return 0
	}
	pair := uint64(min(p.from, p.to))<<32 | uint64(max(p.from, p.to))
	draw := rand.New(rand.NewPCG(n.seed, pair*goldenRatio)).Float64()
	return n.delays.Min + time.Duration(draw*float64(n.delays.Max-n.delays.Min))
}

// retransmission is the extra time that size bytes take because of loss.
func (n *Network) retransmission(p path, delay time.Duration, size int) (extra time.Duration) {
	for _, r := range n.inForce.Load().rules {
		if r.Loss <= 0 || r.Loss >= 1 || !r.touches(p) {
			continue
		}
		segments := float64((size + segmentBytes - 1) / segmentBytes)
		lost := 1 - math.Pow(1-r.Loss, segments)
		for try := 0; try < retransmitsMax && rand.Float64() < lost; try++ {
			r.bites.Add(1)
			extra += (2*delay + retransmitFloor) << try
			segments = max(1, segments*r.Loss)
			lost = 1 - math.Pow(1-r.Loss, segments)
		}
	}
	return extra
}

// cut returns nil unless a rule cuts the path, and then a channel that closes when the rules change.
func (n *Network) cut(p path) (changed <-chan struct{}) {
	set := n.inForce.Load()
	for _, r := range set.rules {
		if r.cuts(p) {
			r.bites.Add(1)
			changed = set.replaced
		}
	}
	return changed
}

// awaitOpen waits while any rule cuts the path. It reports false if done came first.
func (n *Network) awaitOpen(p path, done <-chan struct{}) bool {
	for changed := n.cut(p); changed != nil; changed = n.cut(p) {
		select {
		case <-changed:
		case <-done:
			return false
		}
	}
	return true
}

// shakeHands takes as long as TCP would to connect. It reports false if ctx ended first.
func (n *Network) shakeHands(ctx context.Context, out path, delay time.Duration) bool {
	done := time.Now().Add(min(2*delay, handshakeMax) + n.retransmission(out, delay, 1))
	return n.awaitOpen(out, ctx.Done()) && n.awaitOpen(out.reversed(), ctx.Done()) && sleepUntil(done, ctx.Done())
}
