package execution

import (
	"context"
	"errors"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// fillsPerBlockTime limits a template to what can be executed in half a block time. Every other
// engine will need about as long, so a backlog that went into one block would hold up the whole network.
const fillsPerBlockTime = 2

// mining is the node as its miner sees it.
type mining struct{ *node }

// Tip does not ask for peers or the lease: a miner that is cut off mines on, as it always has. Nor does
// it rest while a heavier chain is being fetched, or whoever sent one slowly could stop every miner.
// It rests only for blocks that are here whole, and wait for this node's own engine.
func (m mining) Tip() miner.Tip {
	changed := m.chain.Changed()
	now := m.chain.Status()
	minable := now.Phase == handoff.PhaseWork && now.Halted == "" && now.Tip == now.Head &&
		m.Clock.NowMs() >= m.network.Genesis.TimeMs && m.chain.Wanted().Finalized == nil &&
		now.Head.TimeMs < m.chain.DueMs() && !m.peers.Superseding(&now.Head)
	return miner.Tip{Header: now.Head, BlockTimeMs: m.network.Genesis.BlockTimeMs, Minable: minable, Changed: changed}
}

func (m mining) Template(_ context.Context, parent wire.Hash, keep func(wire.Hash) bool) (*ledger.Block, error) {
	feeAccount := m.Settings.FeeAccount
	if feeAccount == (ledger.Address{}) {
		feeAccount = ledger.BurnAccount // Anyone can sign for the zero address.
	}
	nowMs := m.Clock.NowMs()
	var candidates []ledger.Transfer
	// A block on a stale head will lose, and the pool is full of what the real chain has mined. An empty one
	// costs this node and its peers nothing, and still wins if the heavier chain never comes.
	if !m.syncer.Fetching() {
		candidates = m.candidates(nowMs, keep)
	}
	fillFor := time.Duration(m.network.Genesis.BlockTimeMs) * time.Millisecond / fillsPerBlockTime
	return m.chain.Build(builder.Request{
		Kind: ledger.KindWork, Parent: parent, TimeMs: nowMs, FeeAccount: feeAccount, Candidates: candidates,
		FillUntil: time.Now().Add(fillFor),
	})
}

// Gaps lets a miner commit to the expiries of a block that it does not have built here.
func (m mining) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return m.chain.Gaps(cursor, timeMs, last)
}

// Chain lets an attacker in a rehearsal build what the pool would never offer.
func (m mining) Chain() *chain.Chain { return m.chain }

func (m mining) Import(_ context.Context, block *ledger.Block) error { return m.chain.Import(block) }

// Publish sends a child of the head before committing it, since its template has been executed.
func (m mining) Publish(ctx context.Context, block *ledger.Block) error {
	if head := m.chain.Head(); block.Header.Parent == head.Hash() && !m.chain.Rule().Terminal(&block.Header) {
		return errors.Join(m.peers.Publish(ctx, block), m.Import(ctx, block))
	}
	if err := m.Import(ctx, block); err != nil {
		return err
	}
	return m.peers.Publish(ctx, block)
}

func (n *node) candidates(timeMs uint64, keep func(wire.Hash) bool) []ledger.Transfer {
	transfers := make([]ledger.Transfer, 0, min(n.pool.Len(), ledger.TransfersMax))
	for id, transfer := range n.pool.Candidates(timeMs) {
		if keep == nil || keep(id) {
			transfers = append(transfers, *transfer)
		}
	}
	return transfers
}
