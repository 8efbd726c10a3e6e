package throttle

import (
	"math/rand/v2"
	"time"
)

const (
	tick = 100 * time.Millisecond
	// relayTicks is how long a transfer takes to reach every mempool.
	relayTicks = 8
)

// A payment is retried at any node until one takes it.
type payment struct {
	signedAt time.Duration
	outbids  bool
}

// network is a model in which all nodes have one mempool, but each has its own throttle and clients.
type network struct {
	nodes  []*Throttle
	random *rand.Rand
	now    time.Duration

	// A round takes roundMin, and longer by the time that capacity a second needs for its block. That holds at most blockMax.
	roundMin           time.Duration
	capacity, blockMax int
	mined, stopped     bool

	calls    map[time.Duration][]payment
	relayed  [relayTicks][]payment
	waiting  []payment
	building int // How many of those the next block has.
	blockAt  time.Duration
}

func newNetwork(nodes int) *network {
	n := &network{
		random: rand.New(rand.NewPCG(1, 1)), roundMin: time.Second,
		calls: map[time.Duration][]payment{},
	}
	for range nodes {
		n.nodes = append(n.nodes, New(Config{BacklogMax: 40_960}))
	}
	return n
}

// figures are for one spell of a network's life.
type figures struct {
	carriedPerSecond, refused, bidsRefused, backlogMax int
	// waitMax is from signing to a block, of the payments that were signed in the spell and have reached one.
	waitMax time.Duration
}

// stop plays some seconds at the peak without a block.
func (n *network) stop(seconds int) (refused int) {
	n.stopped = true
	defer func() { n.stopped = false }()
	return n.play(seconds, 1000, 0).refused
}

// play has clients sign so many payments a second, and so many more at the suggested fee.
func (n *network) play(seconds, perSecond, bidsPerSecond int) (f figures) {
	began, carried := n.now, 0
	for range seconds * int(time.Second/tick) {
		n.now += tick
		calls := n.calls[n.now]
		delete(n.calls, n.now)
		for i := range (perSecond + bidsPerSecond) / 10 {
			calls = append(calls, payment{n.now, i < bidsPerSecond/10})
		}
		n.random.Shuffle(len(calls), func(i, j int) { calls[i], calls[j] = calls[j], calls[i] })
		n.relay(n.answer(calls, &f))
		for _, p := range n.endRound() {
			if carried++; p.signedAt > began {
				f.waitMax = max(f.waitMax, n.now-p.signedAt)
			}
		}
		for i := int(n.now/tick) % 10; i < len(n.nodes); i += 10 {
			n.nodes[i].Update(n.now, len(n.waiting), false)
		}
		f.backlogMax = max(f.backlogMax, len(n.waiting))
	}
	f.carriedPerSecond = carried / seconds
	return f
}

func (n *network) answer(calls []payment, f *figures) (taken []payment) {
	for _, p := range calls {
		node, rank := n.nodes[n.random.IntN(len(n.nodes))], Retried
		if p.outbids {
			rank = Outbids
		} else if n.now-p.signedAt < 3*time.Second {
			rank = Fresh
		}
		if !node.Refuses(n.now, rank) {
			node.Took(1)
			taken = append(taken, p)
			continue
		}
		if f.refused++; p.outbids {
			f.bidsRefused++
		}
		again := n.now + tick*time.Duration(10+n.random.IntN(20))
		n.calls[again] = append(n.calls[again], p)
	}
	return taken
}

func (n *network) relay(taken []payment) {
	slot := &n.relayed[int(n.now/tick)%relayTicks]
	bids := 0
	for _, p := range *slot {
		if p.outbids {
			bids++
		}
	}
	for _, node := range n.nodes {
		node.Arrived(len(*slot)-bids, false)
		node.Arrived(bids, true)
	}
	n.waiting, *slot = append(n.waiting, *slot...), taken
}

func (n *network) endRound() (block []payment) {
	if n.stopped || n.now < n.blockAt {
		return nil
	}
	block, n.waiting = n.waiting[:n.building], n.waiting[n.building:]
	for _, node := range n.nodes {
		node.Block(n.now, len(block), len(block) == n.blockMax && !n.mined)
	}
	n.building = min(len(n.waiting), n.blockMax)
	if n.blockAt = n.now + n.roundMin + time.Duration(n.building)*time.Second/time.Duration(n.capacity); n.mined {
		n.blockAt = n.now + time.Duration(n.random.ExpFloat64()*float64(n.roundMin))
	}
	return block
}
