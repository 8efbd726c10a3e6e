// Package miner finds work blocks by real hashing at a capped rate.
//
// Hashes are spent in small, evenly spaced batches, so block times are exponential, as they would
// be on real hardware, while the miner uses almost no CPU. It never hashes faster than its cap, even
// after a pause, and never on a parent that the chain says must not be extended.
package miner

import (
	"context"
	"log/slog"
	"math/rand/v2"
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
)

// Tip is where the chain stands.
type Tip struct {
	Header      ledger.Header
	BlockTimeMs uint64
	// Minable is false before genesis time, while the chain is changing forks or its head is dated
	// ahead, while the engine is executing the head's successor, and from a terminal block on.
	Minable bool
	// Changed is closed once this Tip may be out of date.
	Changed <-chan struct{}
}

// Chain is what a miner needs of its node.
type Chain interface {
	Tip() Tip
	// Template builds an unsealed block on parent, from the waiting transfers that keep accepts.
	// A nil keep accepts all.
	Template(ctx context.Context, parent wire.Hash, keep func(id wire.Hash) bool) (*ledger.Block, error)
	// Import executes a sealed block, and announces it to nobody.
	Import(ctx context.Context, block *ledger.Block) error
	// Publish sends a sealed block to peers, and imports it if that is still to do.
	Publish(ctx context.Context, block *ledger.Block) error
}

// Run mines until ctx ends. With a rate of zero it returns at once.
func Run(ctx context.Context, chain Chain, hashesPerSecond float64, log *slog.Logger) {
	m := &miner{chain: chain, log: log, budget: budget{perSecond: hashesPerSecond}}
	for hashesPerSecond > 0 && ctx.Err() == nil {
		tip := chain.Tip()
		if !tip.Minable {
			await.Signal(ctx, tip.Changed, templateLifeMin)
			m.budget.reset(time.Now())
		} else if err := m.mineOn(ctx, tip); err != nil && ctx.Err() == nil {
			log.Warn("could not mine", "parent", tip.Header.Ref(), "error", err)
			await.Signal(ctx, tip.Changed, templateLifeMax)
		}
	}
}

type miner struct {
	chain  Chain
	log    *slog.Logger
	budget budget
	// height is that of the block being looked for, and spentBefore what the budget had spent on lower ones.
	height      uint64
	spentBefore time.Duration
}

// mineOn hashes one template until it is sealed, stale, or on the wrong parent.
func (m *miner) mineOn(ctx context.Context, tip Tip) error {
	began := time.Now()
	block, err := m.chain.Template(ctx, tip.Header.Hash(), nil)
	if err != nil {
		return err
	}
	life := min(max(templateLifeFactor*time.Since(began), templateLifeMin), templateLifeMax)
	staleAt := time.Now().Add(life)
	work.Charge(&tip.Header, &block.Header, m.hashedMs(block.Header.Height, life), tip.BlockTimeMs)
	// Miners with one fee account and one pool would otherwise repeat each other's hashes.
	block.Header.Nonce = rand.Uint64()

	ticker := time.NewTicker(batchInterval)
	defer ticker.Stop()
	for time.Now().Before(staleAt) {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if now := m.chain.Tip(); !now.Minable || now.Header != tip.Header {
			return nil
		}
		if work.Search(&block.Header, m.budget.draw(time.Now())) {
			m.log.Info("mined a block", "block", block.Header.Ref(), "transfers", len(block.Body.Transfers))
			return m.chain.Publish(ctx, block)
		}
	}
	return nil
}

// hashedMs is how long the miner will have hashed at a height, if it seals the template that it now takes up.
// A seal that comes within the template's life comes, on average, a little before the middle of it.
func (m *miner) hashedMs(height uint64, life time.Duration) uint64 {
	if height != m.height {
		m.height, m.spentBefore = height, m.budget.spent
	}
	return uint64((m.budget.spent - m.spentBefore + 2*life/5).Milliseconds())
}

// budget turns time into hashes. Time spent building a template counts, so that a busy pool does
// not lower the hash rate and move the day of the handoff.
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
