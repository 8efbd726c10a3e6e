package transfers

import (
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/lab/sim/kernel"
)

// An event is a message on its way or, without one, a coming proposer's request.
type event struct {
	atMs       uint64
	from, to   *node
	message    *plumtree.Message
	proposalMs uint64
}

type node struct {
	*world
	index  int
	id     plumtree.Peer
	router *plumtree.Router
	random *rand.Rand
	peers  []*node
	users  []*node // If it is a hub.
	faulty bool
	// starved nodes wait for the processor before each beat.
	starved bool

	clients []int // The transfers that it is yet to be given.
	inbox   kernel.Schedule[uint64, event]
	outbox  []event
	dueMs   uint64 // When it should beat,
	beatMs  uint64 // and when it does,
	busy    bool   // if there is a reason.

	pooled                             []bool
	arrivedMs                          []uint64 // Only for proposers and the sample of voters.
	delays                             histogram
	bytes, sentBytes, messages, pulled int
}

func (n *node) failed(nowMs uint64) bool { return n.faulty && nowMs >= n.fromMs }

func (n *node) run(untilMs uint64) {
	for _, user := range n.users {
		n.router.Subscribed(untilMs, user.id, string(user.id))
	}
	for {
		eventMs, clientMs, beatMs := uint64(math.MaxUint64), uint64(math.MaxUint64), uint64(math.MaxUint64)
		if atMs, found := n.inbox.Next(); found {
			eventMs = atMs
		}
		if len(n.clients) > 0 {
			clientMs = n.transfers[n.clients[0]].sentMs
		}
		if n.busy {
			beatMs = n.beatMs
		}
		nowMs := min(eventMs, clientMs, beatMs)
		switch {
		case nowMs >= untilMs:
			return
		case n.failed(nowMs) && n.Fault == Dead:
			n.inbox, n.clients, n.busy = kernel.Schedule[uint64, event]{}, nil, false
			return
		case nowMs == eventMs:
			n.receive(n.inbox.Take())
		case nowMs == clientMs:
			n.router.Publish(nowMs, encode(n.clients[0]))
			n.pool(nowMs, n.clients[0])
			n.clients = n.clients[1:]
		default:
			n.beat(nowMs)
			n.busy = false
		}
		if atMs, due := n.router.NextBeatMs(nowMs); due && (!n.busy || atMs+1 < n.dueMs) {
			n.busy, n.dueMs = true, atMs+n.random.Uint64N(2) // Timers are late, so nodes drift.
			n.beatMs = n.dueMs + n.queuedMs()
		}
	}
}

func (n *node) queuedMs() uint64 {
	if !n.starved {
		return 0
	}
	return uint64(n.random.ExpFloat64() * float64(n.StarvedWait.Milliseconds()))
}

func (n *node) receive(e event) {
	if e.message == nil {
		n.router.Asked(e.atMs, e.from.id, string(e.from.id), e.proposalMs)
		return
	}
	n.router.Receive(e.atMs, e.from.id, e.message)
	if n.measures(e.atMs) {
		n.bytes += wireBytes(e.message)
		n.messages++
	}
}

func (n *node) beat(nowMs uint64) {
	if n.router.Forwards(nowMs) {
		for _, t := range n.router.TakeArrivals() {
			if n.pool(nowMs, decode(t.Encoded)) {
				n.router.Accept(nowMs, t)
			}
		}
	}
	out, _ := n.router.Beat(nowMs)
	for _, e := range out {
		index, _ := strconv.Atoi(string(e.To))
		to := n.nodes[index]
		delayMs := n.delayMs(n, to)
		if n.failed(nowMs) {
			n.corrupt(e.Message)
			delayMs = uint64(n.LinkMin.Milliseconds())
		}
		if n.measures(nowMs) {
			n.pulled += len(e.Message.Pulled)
			n.sentBytes += wireBytes(e.Message)
		}
		n.outbox = append(n.outbox, event{atMs: nowMs + delayMs, from: n, to: to, message: e.Message})
	}
}

// corrupt makes a liar's message. Liars also have the fastest links.
func (n *node) corrupt(m *plumtree.Message) {
	for i := range m.Pushes {
		p := &m.Pushes[i]
		p.Origin, p.Hops = plumtree.Origin(n.random.IntN(n.Origins)), 0
		if n.Fault == Withholding {
			m.Announced = append(m.Announced, p.Key)
		}
	}
	if n.Fault == Withholding {
		m.Pushes = nil
	}
}

// pool reports whether the transfer is new to the node.
func (n *node) pool(nowMs uint64, number int) bool {
	if n.pooled == nil {
		n.pooled = make([]bool, len(n.transfers))
	}
	if n.pooled[number] {
		return false
	}
	n.pooled[number] = true
	if n.arrivedMs != nil {
		n.arrivedMs[number] = nowMs
	}
	if sentMs := n.transfers[number].sentMs; n.measures(sentMs) {
		n.delays.add(nowMs - sentMs)
	}
	return true
}
