package compactblock

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The streams on which peers ask for transfers, and answer.
const (
	RequestStream  = "compact-request/2"
	ResponseStream = "compact-response/1"
	// NarrowRequestStream is for peers that list no other. Its questions have batchMax places at most.
	NarrowRequestStream = "compact-request/1"
)

const (
	// timeoutDefault is about the longest round trip.
	timeoutDefault = 1500 * time.Millisecond
	// In units of the timeout: how long a reconstruction may stand still, and how long it is kept after its last use.
	reconstructsFor = 6
	servedFor       = 3
	// In the same units, how far from now a block may be dated and still be of the present rounds.
	currentFor = 2

	// blocksMax bounds the blocks in memory, at 3 MB for 16,384 transfers.
	blocksMax      = 10
	answerBytesMax = 64 + batchMax*transferBytesMax
	// nonPeersMax bounds, for each block that was offered, the askers who are not peers.
	nonPeersMax = 64
)

// question asks for a block's transfers by their places in it. It replaces what is left of the asker's last one for that block.
type question struct {
	Block  wire.Hash
	Places []uint16 `ssz-max:"8192"`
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
	// Engine finds the transfers that this node holds, and keeps them. In the engine itself it is a [Filler].
	Engine engineapi.Bodies
	// Timeout is how long one peer is waited for before another is asked. Zero is the default.
	Timeout time.Duration
	// MayPush takes bytes from the budget for what is sent unasked. If it is nil, the exchange has no part in parity.
	MayPush func(bytes int) bool
	// IsAggregator reports whether a host may send parity for a block that came from another. It may be nil.
	IsAggregator func(p2p.PeerID) bool
	Clock        clock.Clock
	Metrics      prometheus.Registerer
}

// An Exchange reconstructs compact blocks, and helps its peers to. Its methods are safe for concurrent use.
type Exchange struct {
	config                     Config
	questions, narrowQuestions *p2p.Stream
	answers, parities          *p2p.Stream
	metrics                    *metrics

	// reading is the context of all reads from the engine.
	reading     context.Context
	stopReading context.CancelFunc

	mu     sync.Mutex // Guards what follows, and all that it points to.
	cached []*entry
	early  []*heardPart // The oldest first.
	// inflow counts the transfers that were new, and waste those that came in vain.
	inflow, waste inflow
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
	// over is closed when the entry is reconstructed, or dropped incomplete. gathered says that peers have sent all that it
	// needs, or more parity, and freed that one has sent all that it was asked for.
	over, gathered, freed chan struct{}
	// parts has the sender's first, and parity is nil or those joined. owedParity are the hosts that await the sender's.
	parts      []*heardPart
	parity     *engineapi.Parity
	owedParity []p2p.PeerID
	// readers counts the calls of [Exchange.readOwed] that are due. One goroutine makes them all.
	readers int

	plan      plan
	beganAt   time.Time
	movedAt   time.Time // When it began, or last gained a transfer.
	droppedAt time.Time // Unless it gains more, or is asked for.
}

func (e *entry) isOver() bool {
	select {
	case <-e.over:
		return true
	default:
		return false
	}
}

func (e *entry) keepUntil(at time.Time) {
	e.droppedAt = at
	e.expiry.Reset(time.Until(at))
}

// keepFor keeps a whole block until an asker has had time to ask again. On a narrow line, what it has been sent is long on its way.
func (x *Exchange) keepFor(e *entry, a *asker) {
	onItsWay := x.config.Timeout * time.Duration(min(a.sent, questionMax)) / flowingMin
	if at := time.Now().Add(max(servedFor*x.config.Timeout, onItsWay)); at.After(e.droppedAt) {
		e.keepUntil(at)
	}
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
	x.reading, x.stopReading = context.WithCancel(context.Background())
	x.questions = config.Host.Stream(p2p.StreamConfig{
		Name: RequestStream, MessageBytesMax: 64 + 2*questionMax, PerSecond: 20, Burst: 64, Handle: x.receiveQuestion,
	})
	x.narrowQuestions = config.Host.Stream(p2p.StreamConfig{
		Name: NarrowRequestStream, MessageBytesMax: 64 + 2*batchMax, PerSecond: 20, Burst: 64, Handle: x.receiveQuestion,
	})
	x.answers = config.Host.Stream(p2p.StreamConfig{
		Name: ResponseStream, MessageBytesMax: answerBytesMax, PerSecond: 50, Burst: 100,
		Answers: true, Taken: x.serveNext, Handle: x.receiveAnswer,
	})
	if config.MayPush != nil {
		x.parities = config.Host.Stream(p2p.StreamConfig{
			Name: ParityStream, MessageBytesMax: parityBytesMax, QueueBytesMax: 2 * parityBytesMax,
			PerSecond: 12, Burst: 24, Handle: x.receiveParity,
		})
	}
	return x
}

// Close ends the reads from the engine.
func (x *Exchange) Close() { x.stopReading() }

// Offer serves the transfers of a block, whole or blinded, for a while. Call it before gossiping the block's short ids.
func (x *Exchange) Offer(block *ledger.Block) {
	x.mu.Lock()
	defer x.mu.Unlock()
	close(x.cache(completeBlock(block), block.Header.TimeMs, servedFor).over)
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
	now := time.Now()
	e := &entry{
		partialBlock: d, timeMs: timeMs, askers: map[p2p.PeerID]*asker{},
		beganAt: now, movedAt: now, droppedAt: now.Add(timeouts * x.config.Timeout),
		over: make(chan struct{}), gathered: make(chan struct{}, 1), freed: make(chan struct{}, 1),
	}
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
		if e.expiry.Stop(); !e.isOver() {
			close(e.over)
		}
	}
}

// gained follows a change to an entry, and passes the new transfers to those who wait for them. It requires mu.
func (x *Exchange) gained(e *entry, count int, source prometheus.Counter) {
	if count <= 0 {
		return
	}
	source.Add(float64(count))
	e.movedAt = time.Now()
	e.keepUntil(earned(e.droppedAt, count, x.config.Timeout, e.movedAt.Add(reconstructsFor*x.config.Timeout)))
	x.serveAll(e)
}

// serveAll requires mu.
func (x *Exchange) serveAll(e *entry) {
	for peer, a := range e.askers {
		x.serve(e, peer, a)
	}
	x.serveFromEngine(e)
}

// serveFromEngine does not wait, so a slow engine holds up only the answers that need it. It requires mu.
func (x *Exchange) serveFromEngine(e *entry) {
	if len(e.owedFromEngine()) == 0 {
		return
	}
	if e.readers++; e.readers > 1 {
		return
	}
	go func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		for ; e.readers > 0; e.readers-- {
			e.readers = 1
			x.readOwed(e)
		}
	}()
}

func (e *entry) owedFromEngine() (places []uint16) {
	for _, a := range e.askers {
		for _, place := range a.owed {
			if e.inEngine[place] && e.transfers[place] == nil {
				places = append(places, place)
			}
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

// readOwed requires mu, and releases it for the call. After a failure the askers turn to other peers.
func (x *Exchange) readOwed(e *entry) {
	places := e.owedFromEngine()
	if len(places) == 0 {
		return
	}
	x.mu.Unlock()
	ctx, cancel := context.WithTimeout(x.reading, x.config.Timeout)
	read, err := x.config.Engine.ReadPayload(ctx, &engineapi.Excerpt{Payload: e.block, Places: places})
	cancel()
	x.mu.Lock()
	if err != nil || len(read.Block.Body.Transfers) != len(places) {
		return
	}
	key := e.header.ShortIDKey()
	for i, place := range places {
		// The engine may be filling the same block under other short ids too.
		t := &read.Block.Body.Transfers[i]
		if e.inEngine[place] && (e.shortIDs == nil || e.header.Admits(t) && e.shortIDs[place] == key.Of(new(t.ID(e.chainID)), &t.Signature)) {
			e.transfers[place] = t
		}
	}
	for peer, a := range e.askers {
		x.serve(e, peer, a)
	}
}

// serve sends an asker what is here of what it is owed, until an answer is waiting in its queue. So a large question takes no
// more memory than a small one, and what the asker no longer wants is never sent. It requires mu.
func (x *Exchange) serve(e *entry, peer p2p.PeerID, a *asker) {
	for len(a.owed) > 0 && x.answers.Waiting(peer) < answerBytesMax {
		var found []ledger.Transfer
		weight := 0
		a.owed = slices.DeleteFunc(a.owed, func(place uint16) bool {
			t := e.transfers[place]
			if t == nil || weight > 0 && weight+t.Weight() > batchMax {
				return false
			}
			found, weight = append(found, *t), weight+t.Weight()
			return true
		})
		if len(found) == 0 {
			return
		}
		if a.sent += len(found); e.isOver() {
			x.keepFor(e, a)
		}
		x.answers.Send(peer, wire.MustMarshal(&answer{Block: e.block, Transfers: found}))
	}
}

// serveNext refills a peer's queue, from the oldest block first.
func (x *Exchange) serveNext(peer p2p.PeerID) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range slices.SortedStableFunc(slices.Values(x.cached), func(a, b *entry) int { return cmp.Compare(a.timeMs, b.timeMs) }) {
		if a := e.askers[peer]; a != nil {
			x.serve(e, peer, a)
		}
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
		// A place beyond the end is no fault of the asker's: the proposer may have told it other short ids.
		a.owed = slices.DeleteFunc(q.Places, func(place uint16) bool { return int(place) >= len(e.transfers) })
		if e.isOver() && len(a.owed) > 0 {
			x.keepFor(e, a)
		}
		x.serve(e, from, a)
		x.serveFromEngine(e)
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
		switch asked, now := e.plan.asked[from], time.Now(); {
		case e.block != a.Block || asked == nil:
		case e.missing == 0:
			x.noteWaste(from, e, len(a.Transfers), now)
		default:
			brought := e.take(a.Transfers)
			x.noteWaste(from, e, len(a.Transfers)-brought, now)
			e.plan.heard(asked, brought, now)
			x.noteInflow(from, e, brought, now)
			if x.gained(e, brought, x.metrics.fromPeers); e.missing == 0 {
				await.Nudge(e.gathered)
			} else if e.missing > batchMax && asked.delivered(e.partialBlock) {
				await.Nudge(e.freed)
			}
		}
	}
	return nil
}
