package execution

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/miner"
	"github.com/larchmont-pay/larchmont/internal/handoff"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// mining is the node as its miner sees it.
type mining struct{ *node }

// Tip does not ask for peers or the lease: a miner that is cut off mines on, as it always has. Nor does
// it rest while a heavier chain is being fetched, or whoever sent one slowly could stop every miner.
func (m mining) Tip() miner.Tip {
	changed := m.chain.Changed()
	now := m.chain.Status()
	minable := now.Phase == handoff.PhaseWork && now.Halted == "" && now.Tip == now.Head &&
		m.Clock.NowMs() >= m.network.Genesis.TimeMs && m.chain.Wanted().Finalized == nil &&
		now.Head.TimeMs < m.chain.DueMs()
	return miner.Tip{Header: now.Head, Minable: minable, Changed: changed}
}

func (m mining) Template(_ context.Context, parent wire.Hash, keep func(wire.Hash) bool) (*ledger.Block, error) {
	feeAccount := m.Settings.FeeAccount
	if feeAccount == (ledger.Address{}) {
		feeAccount = ledger.BurnAccount // Anyone can sign for the zero address.
	}
	nowMs := m.Clock.NowMs()
	return m.chain.Build(chain.BuildRequest{
		Kind: ledger.KindWork, Parent: parent, TimeMs: nowMs, FeeAccount: feeAccount, Candidates: m.candidates(nowMs, keep),
	})
}

// Gaps lets a miner commit to the expiries of a block that it does not have built here.
func (m mining) Gaps(cursor ledger.ExpiryKey, timeMs, last uint64) ledger.Gaps {
	return m.chain.Gaps(cursor, timeMs, last)
}

// Chain lets an attacker in a rehearsal build what the pool would never offer.
func (m mining) Chain() *chain.Chain { return m.chain }

func (m mining) Import(_ context.Context, block *ledger.Block) error { return m.chain.Import(block) }

func (m mining) Publish(ctx context.Context, block *ledger.Block) error {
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
