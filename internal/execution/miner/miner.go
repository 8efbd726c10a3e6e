// Package miner finds work blocks by real hashing at a capped rate.
//
// Hashes are spent in small, evenly spaced batches, so block times are exponential, as they would
// be on real hardware, while the miner uses almost no CPU. It never hashes faster than its cap, even
// after a pause, and never on a parent that the chain says must not be extended.
//
// It does not wait for its engine either. Executing a full block and then a template can take longer than
// finding one, so meanwhile it hashes a stopgap: a block that needs no execution, and is usually empty. Bitcoin's
// pools do so on a bare header. Here the parent's body must be whole, or a peer could withhold it and have
// every miner work in vain.
package miner

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/work"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	batchInterval = 25 * time.Millisecond
	// creditMax is the most lost time that the miner makes up for.
	creditMax = 500 * time.Millisecond

	// A template executes its transfers, which at the peak costs far more than the hashing. It is
	// kept for templateLifeFactor times as long as it took to build, within these bounds.
	templateLifeFactor = 30
	templateLifeMin    = 200 * time.Millisecond
	templateLifeMax    = 2 * time.Second
	// stopgapLife keeps a stopgap's time near the truth.
	stopgapLife = time.Second
	// replayedLife is how long a parent is kept while old blocks pass. Each child of one has minutes of expiries to commit to.
	replayedLife = 2 * time.Second
)

// Tip is the block to mine on.
type Tip struct {
	Header      ledger.Header
	BlockTimeMs uint64
	// Minable is false before genesis time, while the chain is changing forks or its head is dated
	// ahead, and from a terminal block on.
	Minable bool
	// Unexecuted says that the block is here whole, and will be the head unless the engine finds it invalid.
	Unexecuted bool
	// Replayed says that the block is an old one of a chain that is being fetched, so that the next is about to follow.
	Replayed bool
	// Changed is closed once the chain has changed.
	Changed <-chan struct{}
}

// Chain is what a miner needs of its node.
type Chain interface {
	Tip() Tip
	// Template builds an unsealed block on parent, from the waiting transfers that keep accepts.
	// A nil keep accepts all. It gives up soon after ctx has ended.
	Template(ctx context.Context, parent wire.Hash, keep func(id wire.Hash) bool) (*ledger.Block, error)
	// Stopgap builds one at once, on a parent that need not have been executed. It has the transfers of an
	// earlier template, which may be nil, if those need not be executed again. Otherwise it is empty.
	Stopgap(parent wire.Hash, earlier *ledger.Block) (*ledger.Block, error)
	// Import executes a sealed block, and announces it to nobody.
	Import(ctx context.Context, block *ledger.Block) error
	// Publish sends a sealed block to peers, and imports it if that is still to do. It is the tip meanwhile.
	Publish(ctx context.Context, block *ledger.Block) error
}

// Run mines until ctx ends. With a rate of zero it returns at once.
func Run(ctx context.Context, chain Chain, hashesPerSecond float64, log *slog.Logger) {
	m := &miner{chain: chain, log: log, budget: budget{perSecond: hashesPerSecond}, abandon: func() {}}
	defer m.tasks.Wait()
	for hashesPerSecond > 0 && ctx.Err() == nil {
		tip := chain.Tip()
		if !tip.Minable {
			m.abandon()
			await.Signal(ctx, tip.Changed, templateLifeMin)
			m.budget.reset(time.Now())
			continue
		}
		if tip.Replayed && tip.Header != m.parent && m.block != nil && time.Since(m.movedAt) < replayedLife {
			m.abandon()
			tip.Header = m.parent
			m.hash(ctx, tip)
			await.Sleep(ctx, batchInterval)
			continue
		}
		// A new parent's first batch is put off until the next, by when a small template is ready.
		isNew := tip.Header != m.parent
		if m.prepare(ctx, tip); !isNew {
			m.hash(ctx, tip)
		}
		await.Sleep(ctx, batchInterval)
	}
}

type miner struct {
	chain  Chain
	log    *slog.Logger
	budget budget
	tasks  sync.WaitGroup

	parent  ledger.Header
	movedAt time.Time // To that parent.
	// block is the child of parent that is being hashed, or nil. If it is a stopgap, it is made again at staleAt.
	block   *ledger.Block
	staleAt time.Time

	// template is the last that was built, on any parent, and building is not nil while the next is.
	template  *ledger.Block
	building  chan built
	abandon   context.CancelFunc // Ends that build.
	rebuildAt time.Time

	// height is that of the block being looked for, and spentBefore what the budget had spent on lower ones.
	height      uint64
	spentBefore time.Duration
}

// built is a template, or nil if that failed, with how long it is to be kept.
type built struct {
	template *ledger.Block
	life     time.Duration
}

// prepare chooses what to hash on the tip, and has a template built if one is due.
func (m *miner) prepare(ctx context.Context, tip Tip) {
	now, parent := time.Now(), tip.Header.Hash()
	if tip.Header != m.parent {
		// A template on the last parent can follow only an empty child of that. Otherwise it just holds up the next.
		if tip.Header.TransferCount > 0 {
			m.abandon()
		}
		m.parent, m.movedAt, m.block, m.staleAt = tip.Header, now, nil, now
	}
	select {
	case b := <-m.building:
		m.building, m.template, m.rebuildAt, m.staleAt = nil, b.template, now.Add(b.life), now
	default:
	}
	if !now.Before(m.staleAt) {
		m.choose(parent, now)
	}
	if m.building == nil && !tip.Unexecuted && !now.Before(m.rebuildAt) {
		building := make(chan built, 1)
		ctx, cancel := context.WithCancel(ctx)
		m.building, m.abandon = building, cancel
		m.tasks.Go(func() {
			defer cancel()
			building <- m.build(ctx, parent)
		})
	}
}

func (m *miner) choose(parent wire.Hash, now time.Time) {
	m.block, m.staleAt = nil, now.Add(stopgapLife)
	block := m.template
	if block == nil || block.Header.Parent != parent {
		var err error
		if block, err = m.chain.Stopgap(parent, m.template); err != nil {
			m.log.Debug("waiting for a template", "parent", m.parent.Ref(), "reason", err)
		}
		if m.template != nil && (err != nil || len(block.Body.Transfers) == 0) {
			m.template, m.rebuildAt = nil, now // It is of no more use.
		}
	}
	if block != nil {
		m.block = new(*block)
		// Miners with one fee account and one pool would otherwise repeat each other's hashes.
		m.block.Header.Nonce = rand.Uint64()
	}
}

func (m *miner) build(ctx context.Context, parent wire.Hash) built {
	began := time.Now()
	template, err := m.chain.Template(ctx, parent, nil)
	if ctx.Err() != nil {
		return built{}
	} else if err != nil {
		m.log.Warn("could not mine", "parent", parent.Short(), "error", err)
		return built{life: templateLifeMax}
	}
	return built{template, min(max(templateLifeFactor*time.Since(began), templateLifeMin), templateLifeMax)}
}

// hash spends one batch, and publishes the block if that seals it.
func (m *miner) hash(ctx context.Context, tip Tip) {
	block := m.block
	if block == nil {
		m.budget.reset(time.Now())
		return
	}
	work.Charge(&tip.Header, &block.Header, m.hashedMs(block.Header.Height), tip.BlockTimeMs)
	if !search(ctx, &block.Header, m.budget.draw(time.Now())) {
		return
	}
	m.log.Info("mined a block", "block", block.Header.Ref(), "transfers", len(block.Body.Transfers))
	m.block, m.staleAt = nil, time.Now()
	published := make(chan struct{})
	m.tasks.Go(func() {
		defer close(published)
		if err := m.chain.Publish(ctx, block); err != nil && ctx.Err() == nil {
			m.log.Warn("could not mine", "parent", tip.Header.Ref(), "error", err)
		}
	})
	// Until the block is the tip, all that could be found is its sibling.
	for m.chain.Tip().Header == tip.Header {
		select {
		case <-published:
			return
		case <-time.After(batchInterval):
		}
	}
}

// search drops the tries that the processor has not got through in creditMax, since the cap may be far above its speed.
func search(ctx context.Context, header *ledger.Header, tries uint64) (sealed bool) {
	const triesAtOnce = 1 << 14
	for began := time.Now(); tries > 0 && ctx.Err() == nil && time.Since(began) < creditMax; tries -= min(tries, triesAtOnce) {
		if work.Search(header, min(tries, triesAtOnce)) {
			return true
		}
	}
	return false
}

// hashedMs is how long the miner has hashed at a height.
func (m *miner) hashedMs(height uint64) uint64 {
	if height != m.height {
		m.height, m.spentBefore = height, m.budget.spent
	}
	return uint64((m.budget.spent - m.spentBefore).Milliseconds())
}

// budget turns time into hashes.
type budget struct {
	perSecond float64
	drawnAt   time.Time
	fraction  float64
	spent     time.Duration // All the time that has been turned into hashes.
}

func (b *budget) reset(now time.Time) { b.drawnAt = now }

func (b *budget) draw(now time.Time) uint64 {
	if b.drawnAt.IsZero() {
		b.drawnAt = now.Add(-batchInterval)
	}
	credit := min(now.Sub(b.drawnAt), creditMax)
	earned := b.fraction + b.perSecond*credit.Seconds()
	b.spent += credit
	hashes := uint64(earned)
	b.drawnAt, b.fraction = now, earned-float64(hashes)
	return hashes
}
