package compactblock

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The streams on which peers ask for transfers, and answer.
const (
	RequestStream  = "compact-request/1"
	ResponseStream = "compact-response/1"
)

const (
	// timeoutDefault is about the longest round trip.
	timeoutDefault = 1500 * time.Millisecond
	// In units of the timeout: how long a block may take to reconstruct, and how long it is kept after its last use.
	reconstructsFor = 6
	servedFor       = 3
	// In the same units, how far from now a block may be dated and still be of the present rounds.
	currentFor = 2

	// blocksMax bounds the blocks in memory, at 3 MB for 16,384 transfers.
	blocksMax = 10
	// nonPeersMax bounds, for each block that was offered, the askers who are not peers.
	nonPeersMax = 64
)

// question asks for a block's transfers by their places in it.
type question struct {
	Block  wire.Hash
	Places []uint16 `ssz-max:"512"`
}

// answer brings some of them. Their short ids say which.
type answer struct {
	Block     wire.Hash
	Transfers []ledger.Transfer `ssz-max:"512"`
}

// Config is what an [Exchange] works with.
type Config struct {
	Host    *p2p.Host // Not yet running.
	ChainID wire.Hash
	// Find returns those of the transfers that this node holds, in any order.
	Find func(ctx context.Context, search *ledger.Search) ([]ledger.Transfer, error)
	// Timeout is how long one peer is waited for before another is asked. Zero is the default.
	Timeout time.Duration
	Clock   clock.Clock
	Metrics prometheus.Registerer
}

// An Exchange reconstructs compact blocks, and helps its peers to. Its methods are safe for concurrent use.
type Exchange struct {
	config             Config
	questions, answers *p2p.Stream
	metrics            *metrics

	mu     sync.Mutex // Guards held, and all that they point to.
	cached []*entry
}

// An entry is a block that is being reconstructed, or was lately.
type entry struct {
	*partialBlock

	timeMs uint64
	backup int
	sender p2p.PeerID // Empty if the block was offered.
	origin string     // The sender's subnet.
	askers map[p2p.PeerID]*asker
	expiry *time.Timer
	// over is closed when the entry is reconstructed, or dropped incomplete.
	over chan struct{}

	plan    plan
	movedAt time.Time // When it began, or last gained a transfer.
}

// An asker is one peer's account for one block.
type asker struct {
	owed []uint16 // What is left of its last question.
	sent int
}

// New registers the streams with the host.
func New(config Config) *Exchange {
	config.Timeout = cmp.Or(config.Timeout, timeoutDefault)
	x := &Exchange{config: config, metrics: newMetrics(config.Metrics)}
	x.questions = config.Host.Stream(p2p.StreamConfig{
		Name: RequestStream, MessageBytesMax: 64 + 2*batchMax, PerSecond: 20, Burst: 64, Handle: x.receiveQuestion,
	})
	x.answers = config.Host.Stream(p2p.StreamConfig{
		Name: ResponseStream, MessageBytesMax: 64 + batchMax*transferBytesMax, PerSecond: 50, Burst: 100,
		Answers: true, Handle: x.receiveAnswer,
	})
	return x
}

// Offer serves a block's transfers for a while. Call it before gossiping the block's short ids.
func (x *Exchange) Offer(block *ledger.Block) {
	x.mu.Lock()
	defer x.mu.Unlock()
	close(x.cache(wholeBlock(block), block.Header.TimeMs, servedFor).over)
}

// Invite lets hosts that are not peers ask for a block that this node has sent them.
func (x *Exchange) Invite(block wire.Hash, hosts []p2p.PeerID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.fullest(block); e != nil {
		for _, id := range hosts {
			e.askers[id] = cmp.Or(e.askers[id], new(asker))
		}
	}
}

// cache makes room if it must, by dropping the block that matters least. It requires mu.
func (x *Exchange) cache(d *partialBlock, timeMs uint64, timeouts time.Duration) *entry {
	if len(x.cached) == blocksMax {
		x.drop(x.leastNeeded())
	}
	e := &entry{partialBlock: d, timeMs: timeMs, movedAt: time.Now(), askers: map[p2p.PeerID]*asker{}, over: make(chan struct{})}
	e.expiry = time.AfterFunc(timeouts*x.config.Timeout, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.drop(e)
	})
	x.cached = append(x.cached, e)
	return e
}

// leastNeeded returns a block whose time is long past or far ahead, if there is one, or else one that has been whole
// for so long that peers have had time to ask, as when blocks come four times a second. Among the others it returns
// one of the worst rank, since a third of the stake has many backups in each round, and can date their blocks
// nearer to now than the first rank's. Then it goes by the distance from now. Anyone can copy a work block
// under false short ids, so among equals it picks one from the subnet that sent the most. It requires mu.
func (x *Exchange) leastNeeded() *entry {
	nowMs, currentMs := x.config.Clock.NowMs(), uint64((currentFor * x.config.Timeout).Milliseconds())
	distance := func(e *entry) uint64 { return max(e.timeMs, nowMs) - min(e.timeMs, nowMs) }
	served := func(e *entry) int {
		if e.missing == 0 && time.Since(e.movedAt) > x.config.Timeout {
			return 1
		}
		return 0
	}
	sent := map[string]int{}
	for _, e := range x.cached {
		sent[e.origin]++
	}
	return slices.MaxFunc(x.cached, func(a, b *entry) int {
		return cmp.Or(
			cmp.Compare(max(distance(a), currentMs), max(distance(b), currentMs)),
			cmp.Compare(served(a), served(b)),
			cmp.Compare(a.backup, b.backup),
			cmp.Compare(distance(a), distance(b)),
			cmp.Compare(sent[a.origin], sent[b.origin]),
		)
	})
}

// drop requires mu.
func (x *Exchange) drop(e *entry) {
	if i := slices.Index(x.cached, e); i >= 0 {
		x.cached = slices.Delete(x.cached, i, i+1)
		if e.expiry.Stop(); e.missing > 0 {
			close(e.over)
		}
	}
}

// gain adds transfers to an entry, and passes them to those who wait for them. It requires mu.
func (x *Exchange) gain(e *entry, transfers []ledger.Transfer, source prometheus.Counter) {
	if e.missing == 0 || !slices.Contains(x.cached, e) {
		return
	}
	filled := e.take(transfers)
	if filled == 0 {
		return
	}
	source.Add(float64(filled))
	e.movedAt = time.Now()
	for peer, a := range e.askers {
		x.serve(e, peer, a)
	}
	if e.missing == 0 {
		e.expiry.Reset(servedFor * x.config.Timeout)
		close(e.over)
	}
}

// serve sends an asker what there is of what it is owed. It requires mu.
func (x *Exchange) serve(e *entry, peer p2p.PeerID, a *asker) {
	var found []ledger.Transfer
	a.owed = slices.DeleteFunc(a.owed, func(place uint16) bool {
		if e.has(place) {
			found = append(found, e.transfers[place])
		}
		return e.has(place)
	})
	// Bundles can make a batch too large for one message.
	for a.sent += len(found); len(found) > 0; {
		count, weight := 0, 0
		for ; count == 0 || count < len(found) && weight+found[count].Weight() <= batchMax; count++ {
			weight += found[count].Weight()
		}
		x.answers.Send(peer, wire.MustMarshal(&answer{Block: e.block, Transfers: found[:count]}))
		found = found[count:]
	}
}

// receiveQuestion says nothing of a block that it does not hold. The asker turns to another peer.
func (x *Exchange) receiveQuestion(from p2p.PeerID, message []byte) error {
	var q question
	if err := wire.Unmarshal(message, &q); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	_, isPeer := x.config.Host.Origin(from)
	x.mu.Lock()
	defer x.mu.Unlock()
	e := x.fullest(q.Block)
	if e == nil {
		return nil
	}
	a := e.askers[from]
	if a == nil && (isPeer || e.sender == "" && len(e.askers) < nonPeersMax) {
		a = new(asker)
		e.askers[from] = a
	}
	if a != nil && a.sent+len(q.Places) <= 2*len(e.transfers) {
		sentBefore := a.sent
		// A place beyond the end is no fault of the asker's: the proposer may have told it other short ids.
		a.owed = slices.DeleteFunc(q.Places, func(place uint16) bool { return int(place) >= len(e.transfers) })
		if x.serve(e, from, a); e.missing == 0 && a.sent > sentBefore {
			e.expiry.Reset(servedFor * x.config.Timeout)
		}
	}
	return nil
}

// fullest chooses among the entries of a block, which has several if a relayer has changed its short ids.
// It requires mu.
func (x *Exchange) fullest(block wire.Hash) (best *entry) {
	for _, e := range x.cached {
		if e.block == block && (best == nil || e.missing <= best.missing) {
			best = e
		}
	}
	return best
}

// receiveAnswer blames nobody for transfers that do not fit, since it may be the short ids that are false.
func (x *Exchange) receiveAnswer(from p2p.PeerID, message []byte) error {
	var a answer
	if err := wire.Unmarshal(message, &a); err != nil {
		return fmt.Errorf("%w: %w", p2p.ErrMisbehaved, err)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range x.cached {
		if asked := e.plan.asked[from]; e.block == a.Block && asked != nil {
			asked.answered = true
			x.gain(e, a.Transfers, x.metrics.fromPeers)
		}
	}
	return nil
}
