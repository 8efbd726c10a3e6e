package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/execution/pool"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	flushEvery = 50 * time.Millisecond
	// forwardEveryBeats is how often one link carries the transfers of other
	// nodes. Links take turns, so some link does at every beat.
	forwardEveryBeats = 2
	feedersMax        = 8
	sendersMax        = 1024
	// inboxMax new transfers may wait for the pool before senders are slowed.
	inboxMax = 4096
	// welcomeMax bounds what a new peer is sent, from the pool and again from a
	// legacy node's memory.
	welcomeMax    = 8192
	queueBytesMax = 4 << 20

	// A transfer that the pool does not take has cost a signature check and paid
	// no fee. A sender is not heard while it has used up its allowance for those.
	wastePerSecond = 2000
	wasteBurst     = 4 * welcomeMax
	// One that is already included is less suspect than one that is refused.
	wasteOfKnown, wasteOfRefused = 1, 8
)

// Pool is what the relay needs of [pool.Pool].
type Pool interface {
	AddRemote([]ledger.Transfer) []error
	Outbox() <-chan struct{}
	TakeOutbox() []ledger.Transfer
	Candidates(timeMs uint64) iter.Seq2[wire.Hash, *ledger.Transfer]
}

// Config is what a relay needs.
type Config struct {
	Host *p2p.Host
	Pool Pool
	// Legacy reports whether the node is on the old rules.
	Legacy func() bool
	// Mined returns the newest transfers on the node's chain. A legacy node that has just started
	// cannot tell which of them it took while it was cut off. It may be nil.
	Mined func(count int) []ledger.Transfer
	// NextProposalMs returns when the node next proposes a block, or zero if not soon.
	NextProposalMs func() uint64
	Clock          clock.Clock
	Metrics        prometheus.Registerer
}

// Relay connects one pool to its peers' pools.
type Relay struct {
	config Config
	stream *p2p.Stream
	asks   *p2p.Stream
	wake   chan struct{}
	// hurry cuts short the rest between beats. What is sent is closed after the next.
	hurry chan chan struct{}
	done  chan struct{}
	// Only Run uses these. own holds a legacy node's recent transfers, oldest first.
	own   []ownTransfer
	beats int

	taken, refused, duplicates prometheus.Counter

	mu    sync.Mutex // Guards the fields below.
	links map[p2p.PeerID]*link
	// senders are apart from links because a message can arrive before word that
	// its sender has joined, and because reconnecting must earn no new allowance.
	senders   *simplelru.LRU[p2p.PeerID, *sender]
	gatherers map[p2p.PeerID]time.Time // When each one's request lapses.
	seen      *seen
	inbox     []*arrival
	drained   chan struct{} // Closed, and replaced, when the inbox is emptied.
}

// A link is a peer that we send to. Only Run uses its fields.
type link struct {
	id p2p.PeerID
	// rank decides who feeds us. It is fixed for each peer, so that one which
	// returns after a cut has its place back.
	rank     uint64
	welcomed bool
	weAsked  bool     // We have asked it to be quiet.
	forwards [][]byte // Waiting for its turn.
}

type sender struct {
	asksQuiet bool
	waste     *rate.Limiter
}

// An arrival is a transfer that is new to this node.
type arrival struct {
	key     uint64
	encoded []byte
	holders []p2p.PeerID // Who has sent it, the first of them first.
}

type ownTransfer struct {
	encoded     []byte
	expiresAtMs uint64
}

// New registers the relay with a host that is not yet running.
func New(config Config) *Relay {
	count := promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "larchmont_relay_transfers_total", Help: "Transfers received from peers.",
	}, []string{"fate"})
	r := &Relay{
		config: config, wake: make(chan struct{}, 1), hurry: make(chan chan struct{}), done: make(chan struct{}),
		gatherers: map[p2p.PeerID]time.Time{},
		links:     map[p2p.PeerID]*link{}, seen: newSeen(), drained: make(chan struct{}),
		taken: count.WithLabelValues("taken"), refused: count.WithLabelValues("refused"),
		duplicates: count.WithLabelValues("duplicate"),
	}
	r.senders, _ = simplelru.NewLRU[p2p.PeerID, *sender](sendersMax, nil) // Fails only on a size below 1.
	r.stream = config.Host.Stream(p2p.StreamConfig{
		Name: "transfers/1", MessageBytesMax: batchBytesMax, QueueBytesMax: queueBytesMax,
		PerSecond: 2 * float64(time.Second/flushEvery), Burst: 400, Handle: r.receive,
	})
	r.asks = config.Host.Stream(p2p.StreamConfig{Name: "gather/1", PerSecond: 2, Burst: 8, Handle: r.receiveAsk})
	config.Host.WatchPeers(r.onPeer)
	if config.Mined != nil && config.Legacy() {
		r.remember(config.Mined(welcomeMax))
	}
	return r
}

func (r *Relay) remember(transfers []ledger.Transfer) {
	for i := range transfers {
		r.own = append(r.own, ownTransfer{wire.MustMarshal(&transfers[i]), transfers[i].ExpiresAtMs})
	}
	r.own = r.own[max(0, len(r.own)-welcomeMax):]
}

// Run relays until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	defer close(r.done)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.gather(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case beaten := <-r.hurry:
			r.beat()
			close(beaten)
			continue
		case <-r.wake:
		case <-r.config.Pool.Outbox():
		}
		rested := time.After(flushEvery)
		r.beat()
		select {
		case <-rested:
		case beaten := <-r.hurry:
			r.beat()
			close(beaten)
		}
	}
}

// Flush gives the pool what has arrived since the last beat, for a block that is about to be built.
// It returns when that is done, or is no longer worth waiting for.
func (r *Relay) Flush() {
	beaten, late := make(chan struct{}), time.After(flushEvery/2)
	select {
	case r.hurry <- beaten:
	case <-late:
		return
	}
	select {
	case <-beaten:
	case <-late:
	}
}

func (r *Relay) nudge() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *Relay) onPeer(id p2p.PeerID, joined bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if joined {
		r.links[id] = &link{id: id, rank: maphash.String(r.seen.seed, string(id))}
	} else {
		delete(r.links, id)
	}
	r.nudge()
}

func (r *Relay) receive(from p2p.PeerID, message []byte) error {
	b, err := decodeBatch(message)
	if err != nil {
		return err
	}
	r.mu.Lock()
	for len(r.inbox) >= inboxMax {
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
	if s.asksQuiet = b.Quiet; s.waste.Tokens() < 0 {
		r.refused.Add(float64(len(b.Transfers)))
		return nil
	}
	r.seen.age(time.Now())
	before := len(r.inbox)
	for _, encoded := range b.Transfers {
		key := r.seen.key(encoded)
		waiting, found := r.seen.find(key)
		if !found {
			// A copy, or one new transfer would keep a whole message of duplicates in memory.
			waiting = &arrival{key: key, encoded: slices.Clone(encoded)}
			r.seen.put(key, waiting)
			r.inbox = append(r.inbox, waiting)
		}
		if waiting != nil && !slices.Contains(waiting.holders, from) {
			waiting.holders = append(waiting.holders, from)
		}
	}
	r.duplicates.Add(float64(len(b.Transfers) - (len(r.inbox) - before)))
	if len(r.inbox) > before {
		r.nudge()
	}
	return nil
}

// sender requires mu.
func (r *Relay) sender(id p2p.PeerID) *sender {
	s, found := r.senders.Get(id)
	if !found {
		s = &sender{waste: rate.NewLimiter(wastePerSecond, wasteBurst)}
		r.senders.Add(id, s)
	}
	return s
}

func (r *Relay) beat() {
	r.beats++
	news := r.verify(r.takeInbox())
	own := r.takeOwn()
	if len(own) > 0 {
		for _, id := range r.currentGatherers() {
			r.send(&link{id: id}, false, own)
		}
	}
	welcome := sync.OnceValue(r.welcome)
	links, asksQuiet := r.rankedLinks()
	for place, l := range links {
		for _, a := range news {
			if l.welcomed && !asksQuiet[place] && !slices.Contains(a.holders, l.id) {
				l.forwards = append(l.forwards, a.encoded)
			}
		}
		quiet := place >= feedersMax
		switch {
		case !l.welcomed:
			r.send(l, quiet, slices.Concat(own, welcome()))
		case len(own) > 0, quiet != l.weAsked, len(l.forwards) > 0 && (r.beats+place)%forwardEveryBeats == 0:
			r.send(l, quiet, append(l.forwards, own...))
		case len(l.forwards) > 0:
			r.nudge()
		}
	}
}

// send sends at least one message, so that the peer hears what is asked of it.
func (r *Relay) send(l *link, quiet bool, transfers [][]byte) {
	for more := true; more; more = len(transfers) > 0 {
		count := min(len(transfers), batchTransfersMax)
		r.stream.Send(l.id, (&batch{Quiet: quiet, Transfers: transfers[:count]}).encode())
		transfers = transfers[count:]
	}
	l.welcomed, l.weAsked, l.forwards = true, quiet, nil
}

// takeInbox gives the caller sole use of the waiting arrivals.
func (r *Relay) takeInbox() []*arrival {
	r.mu.Lock()
	defer r.mu.Unlock()
	arrivals := r.inbox
	for _, a := range arrivals {
		r.seen.put(a.key, nil)
	}
	r.inbox = nil
	close(r.drained)
	r.drained = make(chan struct{})
	return arrivals
}

// verify offers arrivals to the pool, and returns those that it took.
func (r *Relay) verify(arrivals []*arrival) (news []*arrival) {
	transfers := make([]ledger.Transfer, 0, len(arrivals))
	arrivals = slices.DeleteFunc(arrivals, func(a *arrival) bool {
		var t ledger.Transfer
		if err := wire.Unmarshal(a.encoded, &t); err != nil {
			r.blame(a, err)
			return true
		}
		transfers = append(transfers, t)
		return false
	})
	if len(transfers) == 0 {
		return nil
	}
	for i, err := range r.config.Pool.AddRemote(transfers) {
		switch {
		case err == nil:
			r.taken.Inc()
			news = append(news, arrivals[i])
		case errors.Is(err, pool.ErrKnown):
			r.duplicates.Inc()
			r.charge(arrivals[i], wasteOfKnown)
		case errors.Is(err, pool.ErrInvalid):
			r.blame(arrivals[i], err)
		default:
			r.refused.Inc()
			r.charge(arrivals[i], wasteOfRefused)
		}
	}
	return news
}

func (r *Relay) charge(a *arrival, waste int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sender(a.holders[0]).waste.ReserveN(time.Now(), waste)
}

func (r *Relay) blame(a *arrival, err error) {
	r.refused.Inc()
	for _, id := range a.holders {
		r.config.Host.Ban(id, fmt.Errorf("it relayed a bad transfer: %w", err))
	}
}

// takeOwn returns what the pool wants every peer to have.
func (r *Relay) takeOwn() [][]byte {
	transfers := r.config.Pool.TakeOutbox()
	encoded := make([][]byte, len(transfers))
	for i := range transfers {
		encoded[i] = wire.MustMarshal(&transfers[i])
	}
	if len(transfers) > 0 && r.config.Legacy() {
		r.remember(transfers)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen.age(time.Now())
	for _, e := range encoded {
		r.seen.put(r.seen.key(e), nil)
	}
	return encoded
}

func (r *Relay) welcome() [][]byte {
	nowMs := r.config.Clock.NowMs()
	var encoded [][]byte
	for _, t := range r.config.Pool.Candidates(nowMs) {
		if encoded = append(encoded, wire.MustMarshal(t)); len(encoded) == welcomeMax {
			break
		}
	}
	for _, t := range r.own {
		if t.expiresAtMs >= nowMs {
			encoded = append(encoded, t.encoded)
		}
	}
	return encoded
}

// rankedLinks returns the links, feeders first, and whether each has asked us to be quiet.
func (r *Relay) rankedLinks() (links []*link, asksQuiet []bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	links = slices.SortedFunc(maps.Values(r.links), func(a, b *link) int { return cmp.Compare(a.rank, b.rank) })
	for _, l := range links {
		asksQuiet = append(asksQuiet, r.sender(l.id).asksQuiet)
	}
	return links, asksQuiet
}
