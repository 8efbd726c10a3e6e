package query

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/larchmont-pay/larchmont/internal/execution/archive"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/state"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// Config is what a Reader is made from.
type Config struct {
	DB      *disk.DB
	Archive *archive.Archive
	State   *state.Store
	Genesis *network.Genesis
	Clock   clock.Clock
	Logger  *slog.Logger
	// Watermark may be nil, for a node whose every start is its first.
	Watermark *Watermark
}

// Reader is the chain as its clients see it. It is safe for concurrent use.
type Reader struct {
	config       Config
	now          atomic.Pointer[published]
	superseded   atomic.Pointer[superseded]
	jumps        jumps
	pauses       pauses
	terms        termsReader
	outcomeTrees *lru.Cache[wire.Hash, outcomeTree]
	gapTrees     *lru.Cache[wire.Hash, func() gapTree]
}

// Ledger is what the writer publishes after a change. It must never write again to an element of the lists.
type Ledger struct {
	blocktree.Tree
	// FinalAccounts is nil unless the finalized block's state is still in memory.
	TipAccounts, FinalAccounts *state.View
	// FinalTrail likewise has the states after its parent and its grandparent, if its root trails.
	FinalTrail [ledger.RootLag]*state.View
	// FinalPast stands in for those three, newest first, once they have left memory.
	FinalPast [1 + ledger.RootLag]*state.Past
	// Recent is the last validated blocks of every fork, and Terminals those that are terminal.
	Recent, Terminals []*archive.Record
	// HeadAllowed says that the head has been checked against the plan.
	HeadAllowed bool
}

// Moment is the chain, and all that bears on its readiness, as it was when a query began.
type Moment struct {
	*published
	instant
}

// published is what one change left. It is never changed.
type published struct {
	Ledger
	Archive  *archive.Frozen
	signals  Signals
	progress progress
	reader   *Reader
	// These follow from the tree. Every call of a client needs them, and should not ask the disk.
	floor    uint64
	terminal *ledger.Header
	proved   *archive.Record // See [Ledger.provedBlock].
	arrivals arrivals
	changed  chan struct{} // Closed when the next moment is published.
}

// Now returns the newest moment. Close it soon, since the store keeps all that it can see.
func (r *Reader) Now() *Moment {
	for {
		// This fails only for a moment that has been replaced since it was loaded.
		if m := r.peek(); m.Archive.Retain() {
			return m
		}
	}
}

// peek is [Reader.Now] for a caller who needs nothing from the archive, and so has nothing to close. The clock
// is read first, or a caller who was slow between the two would find a lease run out that had been renewed.
func (r *Reader) peek() *Moment {
	now := r.readClock()
	return &Moment{published: r.now.Load(), instant: now}
}

// Close ends the use of a moment.
func (m *Moment) Close() { m.Archive.Release() }

// Changed returns a channel that is closed at the next change to the blocks, the [Status] or what
// the chain wants. Take it before reading, or a change can be missed. A lease that runs out closes nothing.
func (r *Reader) Changed() <-chan struct{} { return r.now.Load().changed }

// ChainID is that of the network file.
func (r *Reader) ChainID() wire.Hash { return r.now.Load().Meta.ChainID }

// Genesis is that of the network file. Nobody may change it.
func (r *Reader) Genesis() *network.Genesis { return r.config.Genesis }

// Clock is the one that the chain goes by.
func (r *Reader) Clock() clock.Clock { return r.config.Clock }

// Settings returns the handoff section in force, which nobody may change. It is nil on the old rules.
func (r *Reader) Settings() *network.Handoff { return r.now.Load().Section }

// Digest is that of the settings in force.
func (r *Reader) Digest() wire.Hash { return r.now.Load().Digest }

// Plan returns the plan in force. Any change of settings, or of an overruling, replaces it.
func (r *Reader) Plan() *blocktree.Plan { return r.now.Load().Plan }

// Rule returns the rule for terminal blocks that is in force.
func (r *Reader) Rule() handoff.Rule { return r.now.Load().Rule }

// Overruling returns nil unless a certified payload has overruled the installed network file.
func (r *Reader) Overruling() *handoff.Overruling { return r.now.Load().Overruling }

// Publisher is the writing end of a [Reader].
type Publisher struct {
	Reader *Reader
	mu     sync.Mutex // Puts changes in order. No query takes it.
}

// NewPublisher returns a publisher whose reader may be used after the first Publish, until the store is closed.
func NewPublisher(config Config) *Publisher {
	config.Watermark = cmp.Or(config.Watermark, &Watermark{})
	r := &Reader{config: config}
	// Only a size below one is refused.
	r.outcomeTrees, _ = lru.New[wire.Hash, outcomeTree](smallTreesMax)
	r.gapTrees, _ = lru.New[wire.Hash, func() gapTree](treesMax)
	r.now.Store(&published{reader: r, progress: progress{vouched: config.Watermark.voucher()}, changed: make(chan struct{})})
	config.DB.OnClose(func() error { return r.now.Load().Archive.Close() })
	return &Publisher{Reader: r}
}

// Publish shows readers the ledger, which must describe the archive as it is now.
func (p *Publisher) Publish(next Ledger) {
	frozen, floor, terminal := p.Reader.config.Archive.Freeze(), next.Floor(), next.Terminal()
	next.Store = frozen
	proved := next.provedBlock()
	p.Reader.raiseWatermark(next.finalHeight(), byNothing)
	old := p.replace(func(m *published) {
		m.arrivals.note(&m.Ledger, &next, p.Reader.config.Clock.Read())
		m.Ledger, m.Archive, m.floor, m.terminal, m.proved = next, frozen, floor, terminal, proved
	})
	if old.Archive != nil {
		old.Archive.Release()
	}
}

func (l *Ledger) finalHeight() uint64 {
	if l.Final == nil {
		return 0
	}
	return l.Final.Header.Height
}

func (r *Reader) raiseWatermark(height uint64, vouched voucher) {
	if err := r.config.Watermark.raise(height, vouched); err != nil {
		r.config.DB.Fatal(err)
	}
}

// Signal changes the signals, and wakes those who wait for [Reader.Changed].
func (p *Publisher) Signal(change func(*Signals)) {
	p.replace(func(m *published) { change(&m.signals) })
}

// Signals returns those in force.
func (p *Publisher) Signals() Signals { return p.Reader.now.Load().signals }

// Awake shows that the process is running. Once it has been called, a silence of some seconds shows a pause.
func (p *Publisher) Awake() { p.Reader.pauses.report(p.Reader.config.Clock.Read()) }

func (p *Publisher) replace(change func(*published)) (old *published) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old = p.Reader.now.Load()
	next, now := *old, p.Reader.readClock()
	if change(&next); next.Archive != nil {
		next.progress = (&Moment{published: &next, instant: now}).advanced()
		p.Reader.raiseWatermark(0, next.progress.vouched)
	}
	next.changed = make(chan struct{})
	p.Reader.now.Store(&next)
	close(old.changed)
	return old
}
