package txgossip

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	streamName = "transfers/3"
	beatEvery  = plumtree.BeatMs * time.Millisecond
	sendersMax = 1024
	// inboxMax new transfers may wait for the pool before senders are slowed.
	inboxMax = 4096
	// welcomeMax bounds what a new peer is sent from a legacy node's memory.
	welcomeMax    = 8192
	queueBytesMax = 4 << 20

	// A sender is not heard while it has used up its allowance for the transfers that the pool calls
	// [mempool.ErrWasted]. No other refusal counts, or a payer could have honest nodes silence each other.
	wastePerSecond = 2000
	wasteBurst     = 4 * welcomeMax
)

// Pool is what the gossip needs of [mempool.Pool].
type Pool interface {
	AddRemote([]ledger.Transfer) []error
	Outbox() <-chan struct{}
	TakeOutbox() []ledger.Transfer
	TakeOverdue() []wire.Hash
	Needless(id wire.Hash) bool
	Get(id wire.Hash) (ledger.Transfer, bool)
	Submitted(count int) []wire.Hash
}

// Config is what a Gossip needs.
type Config struct {
	Host    *p2p.Host
	Pool    Pool
	ChainID wire.Hash
	// Legacy reports whether the node is on the old rules.
	Legacy func() bool
	// Mined returns the newest transfers on the node's chain, oldest first, going back while their blocks are wanted.
	// MinedAt returns those at one height, unless no block from there down could hold a live one that is not final.
	// HandedOff returns the peers that say that their heads are payloads. All three may be nil together.
	Mined     func(count int, wanted func(ledger.Ref) bool) []ledger.Transfer
	MinedAt   func(height uint64) (_ []ledger.Transfer, recent bool)
	HandedOff func() []p2p.PeerID
	// Behind reports whether the node is syncing and has much to fetch, or has yet to reach the head since it
	// started. Its line is then kept for blocks. It may be nil.
	Behind func() bool
	// NextProposalMs returns when the node next proposes a block, or zero if not soon.
	NextProposalMs func() uint64
	Clock          clock.Clock
	Metrics        prometheus.Registerer
}

// Gossip connects one pool to its peers' pools.
type Gossip struct {
	config    Config
	stream    *p2p.Stream
	asks      *p2p.Stream
	offers    *p2p.Stream
	wants     *p2p.Stream
	count     counters
	startedAt time.Time
	rankSeed  maphash.Seed
	shadow    *shadow

	wake chan struct{}
	// hurry asks for arrivals to be judged before the next beat. What is sent is closed when they are.
	hurry chan chan struct{}
	done  chan struct{}
	// aside takes waits to [Gossip.waitAside], and asideRoom counts their ids.
	aside     chan func(stop <-chan struct{})
	asideRoom *semaphore.Weighted
	// own holds a legacy node's recent transfers, oldest first. Only Run uses it.
	own []ownTransfer

	mu     sync.Mutex // Guards the fields below.
	router *plumtree.Router
	// senders are apart from the router's links because a message can arrive before word
	// that its sender has joined, and because reconnecting must earn no new allowance.
	senders   *simplelru.LRU[p2p.PeerID, *sender]
	newcomers map[p2p.PeerID]uint64             // Peers that are yet to be welcomed, and when each is next due.
	wanted    *simplelru.LRU[wire.Hash, uint64] // Transfers that a peer has been asked for, and when that lapses.
	drained   chan struct{}                     // Closed, and replaced, when a full inbox is emptied.
}

type sender struct {
	asksQuiet bool
	waste     *rate.Limiter
}

type ownTransfer struct {
	encoded     []byte
	expiresAtMs uint64
}

// New registers the gossip with a host that is not yet running.
func New(config Config) *Gossip {
	r := &Gossip{
		config: config, count: newCounters(config.Metrics), startedAt: time.Now(), rankSeed: maphash.MakeSeed(),
		wake: make(chan struct{}, 1), hurry: make(chan chan struct{}), done: make(chan struct{}),
		router:    plumtree.New(plumtree.DefaultPolicy(), plumtree.Origin(rand.Uint32())),
		newcomers: map[p2p.PeerID]uint64{}, drained: make(chan struct{}), shadow: newShadow(),
		aside: make(chan func(<-chan struct{})), asideRoom: semaphore.NewWeighted(asideMax),
	}
	r.senders, _ = simplelru.NewLRU[p2p.PeerID, *sender](sendersMax, nil) // Fails only on a size below 1.
	r.stream = config.Host.Stream(p2p.StreamConfig{
		Name: streamName, MessageBytesMax: plumtree.MessageBytesMax, QueueBytesMax: queueBytesMax,
		PerSecond: 2 * float64(time.Second/beatEvery), Burst: 400, Handle: r.receive,
	})
	r.asks = config.Host.Stream(p2p.StreamConfig{Name: "gather/2", MessageBytesMax: askBytes, PerSecond: 2, Burst: 8, Handle: r.receiveAsk})
	r.wanted, _ = simplelru.NewLRU[wire.Hash, uint64](wantedMax, nil)
	r.offers, r.wants = r.idStream(offerStream, r.receiveOffer), r.idStream(wantStream, r.receiveWant)
	config.Host.WatchPeers(r.onPeer)
	if config.Legacy() {
		if config.Mined != nil { // It cannot tell which of these it took while it was cut off.
			r.remember(config.Mined(welcomeMax, func(ledger.Ref) bool { return true }))
		}
		// The last run may have died before sending these, and this one can mine them before it has a peer.
		for _, id := range config.Pool.Submitted(welcomeMax) {
			if transfer, waiting := config.Pool.Get(id); waiting {
				r.remember([]ledger.Transfer{transfer})
			}
		}
	}
	return r
}

func (r *Gossip) remember(transfers []ledger.Transfer) {
	for i := range transfers {
		encoded := wire.MustMarshal(&transfers[i])
		r.own = append(r.own, ownTransfer{encoded, transfers[i].ExpiresAtMs})
		r.shadow.noteOwn(encoded)
	}
	r.own = r.own[max(0, len(r.own)-welcomeMax):]
}

// Run relays until ctx ends.
func (r *Gossip) Run(ctx context.Context) error {
	defer close(r.done)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.gather(ctx) })
	tasks.Go(func() { r.offerBuried(ctx) })
	tasks.Go(func() { r.waitAside(ctx) })
	rest := time.NewTimer(beatEvery)
	defer rest.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case judged := <-r.hurry:
			r.judgeArrivals()
			close(judged)
			continue
		case <-r.wake:
		case <-r.config.Pool.Outbox():
		}
		rest.Reset(beatEvery)
		r.beat()
		for resting := true; resting; {
			select {
			case <-rest.C:
				resting = false
			case judged := <-r.hurry:
				r.judgeArrivals()
				close(judged)
			}
		}
	}
}

// Flush gives the pool what has arrived since the last beat, for a block that is about to be built or
// filled. It returns when that is done, or is no longer worth waiting for. It sends nothing.
func (r *Gossip) Flush() {
	judged, late := make(chan struct{}), time.After(beatEvery/2)
	select {
	case r.hurry <- judged:
	case <-late:
		return
	}
	select {
	case <-judged:
	case <-late:
	}
}

// nowMs is the router's time. Unlike the node's clock, it never jumps.
func (r *Gossip) nowMs() uint64 { return uint64(time.Since(r.startedAt).Milliseconds()) }

func (r *Gossip) nudge() { await.Nudge(r.wake) }

func (r *Gossip) onPeer(id p2p.PeerID, joined bool) {
	chosen := r.config.Host.Chose(id)
	subnet, _ := r.config.Host.Origin(id)
	r.mu.Lock()
	defer r.mu.Unlock()
	if joined {
		r.router.Join(plumtree.Peer(id), subnet, maphash.String(r.rankSeed, string(id)), chosen, r.sender(id).asksQuiet)
		r.newcomers[id] = 0
	} else {
		r.router.Leave(plumtree.Peer(id))
		delete(r.newcomers, id)
	}
	r.nudge()
}

func (r *Gossip) receive(from p2p.PeerID, message []byte) error {
	m, err := plumtree.Decode(message)
	if err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	r.mu.Lock()
	for r.router.Waiting() >= inboxMax {
		drained := r.drained
		r.mu.Unlock()
		select {
		case <-drained:
		case <-r.done:
			return nil
		}
		r.mu.Lock()
	}
	defer r.mu.Unlock()
	s := r.sender(from)
	if s.asksQuiet = m.Quiet; s.waste.Tokens() < 0 {
		r.count.refused.Add(float64(len(m.Pushes)))
		m.Pushes, m.Announced = nil, nil
	}
	r.count.duplicates.Add(float64(r.router.Receive(r.nowMs(), plumtree.Peer(from), m)))
	r.count.announced.Add(float64(len(m.Announced)))
	r.nudge()
	return nil
}

// sender requires mu.
func (r *Gossip) sender(id p2p.PeerID) *sender {
	s, found := r.senders.Get(id)
	if !found {
		s = &sender{waste: rate.NewLimiter(wastePerSecond, wasteBurst)}
		r.senders.Add(id, s)
	}
	return s
}

func (r *Gossip) beat() {
	r.judgeArrivals()
	behind, own := r.behind(), r.takeOwn()
	r.welcomeNewcomers()
	r.offerOverdue(behind)
	r.mu.Lock()
	r.router.SetBehind(behind)
	nowMs := r.nowMs()
	for _, encoded := range own {
		r.router.Publish(nowMs, encoded)
	}
	out, busy := r.router.Beat(nowMs)
	busy = busy || len(r.newcomers) > 0
	r.mu.Unlock()
	for _, e := range out {
		r.count.sent(e.Message)
		r.stream.Send(p2p.PeerID(e.To), e.Message.Encode())
	}
	if busy {
		r.nudge()
	}
}

// judgeArrivals offers the pool what is new, as one batch, and tells the router what it said.
func (r *Gossip) judgeArrivals() {
	arrivals := r.takeArrivals()
	if len(arrivals) == 0 {
		return
	}
	decoded := arrivals[:0]
	transfers := make([]ledger.Transfer, len(arrivals))
	for _, a := range arrivals {
		if err := wire.Unmarshal(a.Encoded, &transfers[len(decoded)]); err != nil {
			transfers[len(decoded)] = ledger.Transfer{}
			r.blame(a, err)
		} else {
			decoded = append(decoded, a)
		}
	}
	verdicts := r.config.Pool.AddRemote(transfers[:len(decoded)])
	for i, err := range verdicts {
		if errors.Is(err, mempool.ErrInvalid) {
			r.blame(decoded[i], err)
		} else if err == nil {
			r.shadow.noteRelayed(p2p.PeerID(decoded[i].From), decoded[i].Encoded)
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	for i, a := range decoded {
		if errors.Is(verdicts[i], mempool.ErrWasted) {
			r.sender(p2p.PeerID(a.From)).waste.Reserve()
		}
		switch err := verdicts[i]; {
		case err == nil:
			r.count.taken.Inc()
			r.router.Accept(nowMs, a)
		case errors.Is(err, mempool.ErrKnown):
			r.count.duplicates.Inc()
		case !errors.Is(err, mempool.ErrInvalid):
			r.count.refused.Inc()
			r.router.Refuse(a)
		}
	}
}

func (r *Gossip) takeArrivals() []*plumtree.Transfer {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.router.Waiting() >= inboxMax {
		close(r.drained)
		r.drained = make(chan struct{})
	}
	return r.router.TakeArrivals()
}

func (r *Gossip) blame(a *plumtree.Transfer, err error) {
	r.count.refused.Inc()
	r.config.Host.Ban(p2p.PeerID(a.From), fmt.Errorf("it relayed a bad transfer: %w", err))
}

// takeOwn returns what the pool wants every peer to have.
func (r *Gossip) takeOwn() [][]byte {
	transfers := r.config.Pool.TakeOutbox()
	encoded := make([][]byte, len(transfers))
	for i := range transfers {
		encoded[i] = wire.MustMarshal(&transfers[i])
	}
	if len(transfers) > 0 && r.config.Legacy() {
		r.remember(transfers)
	}
	return encoded
}

func (r *Gossip) behind() bool { return r.config.Behind != nil && r.config.Behind() }
