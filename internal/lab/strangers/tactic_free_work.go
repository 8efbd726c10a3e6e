package strangers

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// freeWork puts a staked header on a target's last work block, and a work header on that. A staked
// header has no difficulty, so a check that takes the parent's finds the work header valid, and the
// chain heavier. The blocks are withheld, so that the node goes on saying that it is syncing.
func freeWork(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		e := newFalseEngine(g, 0, lifetime)
		e.lie(ctx, func(ctx context.Context, peer p2p.PeerID, status *peers.Status) {
			if last, found := e.header(ctx, peer, status.LastWork.Hash); found {
				staked := e.forge(last, ledger.KindStaked, last.TimeMs+1)
				claimWork(status, e.forge(staked, ledger.KindWork, last.TimeMs+2))
			}
		})
	})
}
