package execution

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/internal/platform/tuning"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fillsPerBlockTime limits a template to what can be executed in half a block time. Every other
// engine will need about as long, so a backlog that went into one block would hold up the whole network.
const fillsPerBlockTime = 2

// checkMining passes once the handoff is settled. A terminal block is not enough: a new plan could resume mining.
func (n *node) checkMining(context.Context) error {
	if n.chain.Settled() {
		return nil
	}
	return n.Settings.CheckMining()
}

// mining is the node as its miner sees it.
type mining struct{ *node }

// Tip does not ask for peers or the lease: a miner that is cut off mines on, as it always has. Nor does
// it rest while a heavier chain is being fetched, or whoever sent one slowly could stop every miner.
// It moves on to a block as soon as that is here whole, and waits only for this node's own engine.
func (m mining) Tip() miner.Tip {
	// A block leaves those that wait only after it has become the head, so in this order it cannot be missed.
	changed, waiting := m.chain.Changed(), m.peers.Waiting()
	now, rule, wanted := m.chain.Status(), m.chain.Rule(), m.chain.Wanted()
	tip := miner.Tip{Header: now.Head, BlockTimeMs: m.network.Genesis.BlockTimeMs, Changed: changed}
	for _, block := range waiting {
		if rule.Outweighs(&block.Header, &tip.Header) {
			tip.Header, tip.Unexecuted = block.Header, true
		}
	}
	tip.Minable = now.Phase == handoff.PhaseWork && !m.chain.Settled() && now.Halted == "" && now.Tip == now.Head &&
		m.Clock.NowMs() >= m.network.Genesis.TimeMs && wanted.Finalized == nil && !wanted.Accounts &&
		tip.Header.TimeMs < m.chain.DueMs() && !rule.Terminal(&tip.Header)
	// What other miners find now is never old, so a chain that is withheld does not slow them.
	const oldBlocks = 10
	tip.Replayed = tip.Header.TimeMs+oldBlocks*tip.BlockTimeMs < m.Clock.NowMs() && m.syncer.Fetching()
	return tip
}

func (m mining) request(parent wire.Hash) builder.Request {
	return builder.Request{Kind: ledger.KindWork, Parent: parent, TimeMs: m.Clock.NowMs(), FeeAccount: m.Settings.FeeAccount}
}

func (m mining) Template(ctx context.Context, parent wire.Hash, keep func(wire.Hash) bool) (*ledger.Block, error) {
	m.templates.Add(1)
	defer m.templates.Add(-1)
	request := m.request(parent)
	// A block on a stale head will lose, and the pool is full of what the real chain has mined. An empty one
	// costs this node and its peers nothing, and still wins if the heavier chain never comes.
	if !m.syncer.Fetching() {
		request.Waiting = m.candidates(ctx, request.TimeMs, keep)
	}
	blockTime := time.Duration(m.network.Genesis.BlockTimeMs) * time.Millisecond
	if tuning.UnderPressure() { // Its time then goes mostly on waiting, and a block that is cut short costs peers as long a search.
		blockTime *= 2
	}
	request.FillUntil = time.Now().Add(blockTime / fillsPerBlockTime)
	block, err := m.chain.BuildFor(ctx, request)
	return block, cmp.Or(err, ctx.Err())
}

func (m mining) Stopgap(parent wire.Hash, earlier *ledger.Block) (*ledger.Block, error) {
	return builder.Stopgap(m.chain.Reader, m.request(parent), m.peers.Waiting(), earlier)
}

// Gaps lets a miner commit to the expiries of a block that it does not have built here.
func (m mining) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return m.chain.Gaps(cursor, timeMs, last)
}

// Chain lets an attacker in a rehearsal build what the pool would never offer.
func (m mining) Chain() *chain.Chain { return m.chain }

func (m mining) Import(_ context.Context, block *ledger.Block) error { return m.chain.Import(block) }

// Publish sends a block before executing it, as every relayer will. Nodes take only so many terminal blocks,
// valid or not, so one of those is executed first.
func (m mining) Publish(ctx context.Context, block *ledger.Block) error {
	execute := m.peers.Hold(block)
	if !m.chain.Rule().Terminal(&block.Header) {
		return errors.Join(m.peers.Publish(ctx, block), execute(ctx))
	}
	if err := execute(ctx); err != nil {
		return err
	}
	return m.peers.Publish(ctx, block)
}

// candidates ends early if ctx does.
func (n *node) candidates(ctx context.Context, timeMs uint64, keep func(wire.Hash) bool) iter.Seq2[wire.Hash, *ledger.Transfer] {
	return func(yield func(wire.Hash, *ledger.Transfer) bool) {
		for id, transfer := range n.pool.MinersCandidates(timeMs) {
			if ctx.Err() != nil || (keep == nil || keep(id)) && !yield(id, transfer) {
				return
			}
		}
	}
}
