package txgossip

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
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
	// heldBeats outlasts the time between full beats.
	heldBeats = 4
	// givesWayMax is the longest that beats wait for blocks.
	givesWayMax = time.Second
	sendersMax  = 1024
	// messagesPerSecond from one peer carry 80,000 transfers.
	messagesPerSecond = 80
	queueBytesMax     = 4 << 20

	// A sender is not heard while it has used up its allowance for the transfers that the pool calls
	// [mempool.ErrWasted]. No other refusal counts, or a payer could have honest nodes silence each other.
	wastePerSecond = 2000
	wasteBurst     = 1 << 15
)

// Pool is what the gossip needs of [mempool.Pool].
type Pool interface {
	AddRemote([]ledger.Transfer) []error
	Outbox() <-chan struct{}
	TakeOutbox() []ledger.Transfer
	Offers(shadowed bool) (own, relayed []wire.Hash)
	Needless(id wire.Hash) bool
	Wanted(id wire.Hash) (ledger.Transfer, bool)

	TakeSought() (_ []wire.Hash, awaited bool)
	OnlyHere(ids []wire.Hash) (onlyHere []bool, changed <-chan struct{})
	NoteHeld(ids []wire.Hash)
	StopSeeking(ids []wire.Hash)
}

// Config is what a Gossip needs.
type Config struct {
	Host *p2p.Host
	Pool Pool
	// Shadowed reports whether the node's blocks may be a shadow chain, and if so which peers say that they are on the
	// real one. Mined finds a transfer in the last hour's blocks. Both may be nil together.
	Shadowed func() (_ bool, handedOff []p2p.PeerID)
	Mined    func(id wire.Hash) *ledger.Transfer
	// PossibleHolders returns the peers from which a transfer would reach the real chain. If it is nil, that is all of them.
	PossibleHolders func() []p2p.PeerID
	// Behind reports whether the node is syncing and has much to fetch, or has yet to reach the head since it
	// started. Its line is then kept for blocks. It may be nil.
	Behind func() bool
	// FarBehind reports whether the node is far behind finality, and so takes no transfers from peers. It may be nil.
	FarBehind func() bool
	// AtHead reports whether the node serves its head. It may be nil.
	AtHead func() bool
	// Slow reports whether the node is short of processor time, and so should send fewer messages. It may be nil.
	Slow func() bool
	// Backlogged reports whether the network is offered more than it can carry. It may be nil.
	Backlogged func() bool
	// AtBlock reports whether the node is at work on a block. It may be nil.
	AtBlock func() bool
	// NextProposalMs returns when the node next proposes a block, or zero if not soon.
	NextProposalMs func() uint64
	// Hubs returns the consensus layer's word on them. It may be nil.
	Hubs func() engineapi.Hubs
	// Scale multiplies the transfers that are kept and queued for peers. Zero means one.
	Scale   int
	Clock   clock.Clock
	Metrics prometheus.Registerer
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

	subscriptions *p2p.Stream

	wake chan struct{}
	done chan struct{}

	mu     sync.Mutex // Guards the fields below.
	router *plumtree.Router
	// senders are apart from the router's links because a message can arrive before word
	// that its sender has joined, and because reconnecting must earn no new allowance.
	senders *simplelru.LRU[p2p.PeerID, *sender]
	wanted  map[wire.Hash]want // See offer.go, for this and the next.
	passing []wire.Hash
	search  holderSearch
	drained chan struct{}   // Closed, and replaced, when a full inbox is emptied.
	judging []chan struct{} // One for each batch that the pool has, which is closed when it has been judged.
	stopped bool
}

type sender struct {
	asksQuiet bool
	waste     *rate.Limiter
}

// New registers the gossip with a host that is not yet running.
func New(config Config) *Gossip {
	if config.PossibleHolders == nil {
		config.PossibleHolders = config.Host.Peers
	}
	policy := plumtree.DefaultPolicy()
	policy.KeptMax *= max(config.Scale, 1)
	r := &Gossip{
		config: config, count: newCounters(config.Metrics), startedAt: time.Now(), rankSeed: maphash.MakeSeed(),
		wake: make(chan struct{}, 1), done: make(chan struct{}),
		router: plumtree.New(policy, plumtree.Origin(rand.Uint32())),
		wanted: map[wire.Hash]want{}, drained: make(chan struct{}),
		search: holderSearch{questions: map[wire.Hash]question{}, readied: make(chan struct{}, 1)},
	}
	r.senders, _ = simplelru.NewLRU[p2p.PeerID, *sender](sendersMax, nil) // Fails only on a size below 1.
	r.stream = config.Host.Stream(p2p.StreamConfig{
		Name: streamName, MessageBytesMax: plumtree.MessageBytesMax, QueueBytesMax: queueBytesMax * max(config.Scale, 1),
		PerSecond: messagesPerSecond, Burst: 400, Handle: r.receive,
	})
	r.asks = config.Host.Stream(p2p.StreamConfig{Name: "gather/2", MessageBytesMax: askBytes, PerSecond: 2, Burst: 8, Handle: r.receiveAsk})
	r.subscriptions = config.Host.Stream(p2p.StreamConfig{Name: subscribeStream, PerSecond: 2, Burst: 8, Handle: r.receiveSubscription})
	// This one carries nothing. A node of the second release pushes bundles only to a host that lists it.
	config.Host.Stream(p2p.StreamConfig{Name: "bundles/1", PerSecond: 1, Burst: 1, Handle: func(p2p.PeerID, []byte) error { return nil }})
	r.offers, r.wants = r.idStream(offerStream, r.receiveOffer), r.idStream(wantStream, r.receiveWant)
	config.Host.WatchPeers(r.onPeer)
	return r
}

// Run relays until ctx ends.
func (r *Gossip) Run(ctx context.Context) error {
	defer r.stopJudging()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.gather(ctx) })
	tasks.Go(func() { r.offerAgain(ctx) })
	tasks.Go(func() { r.findHolders(ctx) })
	alarm, alarmMs, beatAt := time.NewTimer(0), uint64(0), time.Now()
	defer alarm.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-alarm.C:
			if r.givesWay(beatAt) {
				alarm.Reset(r.beatLasts())
				continue
			}
			r.beat()
			alarmMs, beatAt = 0, time.Now()
		case <-r.wake:
		case <-r.config.Pool.Outbox():
			r.publish()
		}
		r.mu.Lock()
		nowMs := r.nowMs()
		atMs, due := r.router.NextBeatMs(nowMs)
		r.mu.Unlock()
		if due && (alarmMs == 0 || atMs < alarmMs) {
			alarm.Reset(time.Duration(atMs-nowMs) * time.Millisecond)
			alarmMs = atMs
		}
	}
}

// givesWay reports whether a beat should wait for a block, which the whole network may be waiting for. Go has no
// priorities, so on a slow node that would otherwise take turns with the relay. A block that needs the arrivals flushes them.
func (r *Gossip) givesWay(lastBeat time.Time) bool {
	return r.config.AtBlock != nil && r.slow() && r.config.AtBlock() && time.Since(lastBeat) < givesWayMax
}

// StallMs is how long lost packets have lately held up most of the node's links, or zero.
func (r *Gossip) StallMs() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.router.StallMs(r.nowMs())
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
	} else {
		r.router.Leave(plumtree.Peer(id))
	}
	r.nudge()
}

func (r *Gossip) receive(from p2p.PeerID, message []byte) error {
	m, err := plumtree.Decode(message)
	if err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	r.mu.Lock()
	// To wait for the pool slows the sender only once its window is full. Before several are, the host would hang up on one.
	overrun := false
	for r.router.Waiting() >= inboxMax {
		drained := r.drained
		r.mu.Unlock()
		if overrun = r.config.Host.IsBacklogged(from); overrun {
			r.mu.Lock()
			break
		}
		select {
		case <-drained:
		case <-time.After(beatEvery):
		case <-r.done:
			return nil
		}
		r.mu.Lock()
	}
	defer r.mu.Unlock()
	s := r.sender(from)
	if s.asksQuiet = m.Quiet; overrun || s.waste.Tokens() < 0 {
		r.count.refused.Add(float64(len(m.Pushes)))
		m.Pushes, m.Announced = nil, nil
	}
	r.count.duplicates.Add(float64(r.router.Receive(r.nowMs(), plumtree.Peer(from), m)))
	r.count.announced.Add(float64(len(m.Announced)))
	r.judge(batchMin)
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
	behind, farBehind, lasts := r.behind(), r.farBehind(), r.beatLasts()
	atHead := r.config.AtHead == nil || r.config.AtHead()
	r.mu.Lock()
	forwards, busy := r.router.Forwards(r.nowMs()), r.router.Busy()
	r.mu.Unlock()
	if forwards {
		// What comes between beats would only wait for the next, so it need not wake the process.
		if (busy || lasts > beatEvery) && !behind {
			r.config.Host.HoldReads(heldBeats * lasts)
		}
		r.Flush()
	}
	r.mu.Lock()
	r.router.SetBeatMs(uint64(lasts.Milliseconds()))
	r.router.SetBehind(r.router.IsReturning(r.nowMs(), atHead) || behind)
	r.router.SetFarBehind(farBehind)
	r.router.SetClogged(func(id plumtree.Peer) bool { return r.config.Host.IsClogged(p2p.PeerID(id)) })
	out, _ := r.router.Beat(r.nowMs())
	r.mu.Unlock()
	r.send(out)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notePushed()
}

func (r *Gossip) send(out []plumtree.Envelope) {
	var encoded []byte
	for i, e := range out {
		if r.count.sent(e); i == 0 || e.Message != out[i-1].Message {
			encoded = e.Message.Encode()
		}
		r.stream.Send(p2p.PeerID(e.To), encoded)
	}
}

// publish gives the router what the pool wants every peer to have.
func (r *Gossip) publish() {
	sought, awaited := r.config.Pool.TakeSought() // First, so that each of these which is new is among the transfers.
	transfers := r.config.Pool.TakeOutbox()
	encoded := make([][]byte, len(transfers))
	for i := range transfers {
		encoded[i] = wire.MustMarshal(&transfers[i])
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	nowMs := r.nowMs()
	for _, e := range encoded {
		r.router.Publish(nowMs, e)
	}
	r.noteSought(sought, awaited)
}

func (r *Gossip) slow() bool { return r.config.Slow != nil && r.config.Slow() || r.backlogged() }

func (r *Gossip) backlogged() bool { return r.config.Backlogged != nil && r.config.Backlogged() }

func (r *Gossip) beatLasts() time.Duration {
	switch {
	case r.backlogged():
		return plumtree.BackloggedBeatMs * time.Millisecond
	case r.slow():
		return plumtree.SlowBeatMs * time.Millisecond
	}
	return beatEvery
}

func (r *Gossip) behind() bool { return r.config.Behind != nil && r.config.Behind() || r.farBehind() }

func (r *Gossip) farBehind() bool { return r.config.FarBehind != nil && r.config.FarBehind() }
