package faulty

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	watchInterval = 20 * time.Millisecond
	hashesPerLook = 4096
)

// crookedMiner is the honest miner, held back where orders say, beside the makers
// of rival and withheld terminal blocks.
type crookedMiner struct {
	miner.Chain
	orders *orders
	home   home.Home
	log    *slog.Logger

	blockTimeMs uint64
	parentOf    func(context.Context, wire.Hash) (wire.Hash, error)
}

func (m *crookedMiner) run(ctx context.Context, hashesPerSecond float64) {
	var plots sync.WaitGroup
	defer plots.Wait()
	plots.Go(func() { miner.Run(ctx, m, hashesPerSecond, m.log) })
	begun := map[int]bool{}
	for m.orders.awaitAny(ctx) && await.Sleep(ctx, watchInterval) {
		for _, order := range *m.orders.inForce.Load() {
			if begun[order.Fault] {
				continue
			}
			begun[order.Fault] = true
			switch order.Action {
			case scenario.RivalTerminals:
				for _, number := range order.Rivals {
					plots.Go(func() { m.makeRival(ctx, order, number) })
				}
			case scenario.WithholdTerminal:
				plots.Go(func() { m.withhold(ctx, order) })
			case scenario.StopMining:
				if hashesPerSecond > 0 {
					m.orders.creditOnce(order, "miners stopped")
				}
			default:
			}
		}
	}
}

// Tip is the honest miner's view.
func (m *crookedMiner) Tip() miner.Tip {
	tip := m.Chain.Tip()
	tip.Minable = tip.Minable && !m.orders.has(scenario.StopMining)
	return tip
}

// executedTip waits for a tip that a template can be built on.
func (m *crookedMiner) executedTip(ctx context.Context) ledger.Header {
	for {
		if tip := m.Chain.Tip(); !tip.Unexecuted || !await.Sleep(ctx, watchInterval) {
			return tip.Header
		}
	}
}

// Publish swallows a terminal block that the honest miner finds while there are plans for that height.
func (m *crookedMiner) Publish(ctx context.Context, block *ledger.Block) error {
	for _, order := range append(m.orders.all(scenario.RivalTerminals), m.orders.all(scenario.WithholdTerminal)...) {
		if crosses(&block.Header, order.Threshold) {
			return nil
		}
	}
	return m.Chain.Publish(ctx, block)
}

func crosses(h *ledger.Header, threshold ledger.Work) bool {
	return h.Kind == ledger.KindWork && h.TotalWork >= threshold && h.TotalWork-h.Difficulty < threshold
}

func (m *crookedMiner) inForce(order Order) bool {
	for _, other := range m.orders.all(order.Action) {
		if other.Fault == order.Fault {
			return true
		}
	}
	return false
}

// mineTerminal waits for a block whose child would be terminal, and mines that child
// uncapped. If another terminal block came first it mines a sibling, and parentTime
// is zero. It returns nil if the order is lifted first.
func (m *crookedMiner) mineTerminal(ctx context.Context, order Order, keep func(wire.Hash) bool) (block *ledger.Block, parentTime time.Time) {
	var tried ledger.Header
	for m.inForce(order) && await.Sleep(ctx, watchInterval) {
		tip := m.executedTip(ctx)
		if tip == tried || tip.Kind != ledger.KindWork || tip.TotalWork+2*tip.Difficulty < order.Threshold {
			continue
		}
		parent, parentTime := tip.Hash(), time.UnixMilli(int64(tip.TimeMs))
		if crosses(&tip, order.Threshold) {
			parent, parentTime = tip.Parent, time.Time{}
		}
		block, err := m.Template(ctx, parent, keep)
		if err != nil {
			m.log.Warn("could not build a terminal block", "error", err)
			await.Sleep(ctx, 10*watchInterval)
			continue
		}
		if h := &block.Header; crosses(&tip, order.Threshold) && !crosses(h, order.Threshold) {
			// A later block is easier, and may just miss a threshold that its sibling just met.
			h.TimeMs, h.Difficulty, h.TotalWork, h.Expiries = tip.TimeMs, tip.Difficulty, tip.TotalWork, tip.Expiries
		}
		if tried = tip; !crosses(&block.Header, order.Threshold) {
			continue
		}
		if seal(ctx, &block.Header) {
			return block, parentTime
		}
	}
	return nil, time.Time{}
}

// makeRival needs no word with the other makers: the parent's time tells all of them
// when to release. If any terminal block appears sooner they release then, since the
// handoff could be settled by the appointed time.
func (m *crookedMiner) makeRival(ctx context.Context, order Order, number int) {
	// Without this mark a maker that is killed and restarted would make one too many.
	made := filepath.Join(string(m.home), fmt.Sprintf("rival-%d-%d.made", order.Fault, number))
	if _, err := os.Stat(made); err == nil {
		return
	}
	block, parentTime := m.mineTerminal(ctx, order, func(id wire.Hash) bool {
		return int(binary.BigEndian.Uint16(id[:]))%order.RivalCount == number
	})
	if block == nil {
		return
	}
	for time.Since(parentTime) < order.ReleaseAfter && m.Chain.Tip().Header.TotalWork < order.Threshold {
		if !await.Sleep(ctx, watchInterval) {
			return
		}
	}
	m.release(ctx, order, block, "rival terminal blocks published")
	_ = os.WriteFile(made, nil, 0o644)
}

func (m *crookedMiner) release(ctx context.Context, order Order, block *ledger.Block, what string) {
	if err := m.Chain.Publish(ctx, block); err != nil {
		m.log.Warn("the engine would not take its own terminal block", "block", block.Header.Ref(), "error", err)
		return
	}
	m.orders.report(Evidence{Fault: order.Fault, What: what, Count: 1, Block: block.Header.Hash().String()})
}
