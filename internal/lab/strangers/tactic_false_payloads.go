package strangers

import (
	"context"
	"sync"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	falsePayloadsCount = 4032
	falsePayloadsDrip  = 1500 * time.Millisecond
)

// falsePayloads builds long chains of unsigned payloads on a target's last work block, one timed
// normally and one at the end of time, and names their tips as rival terminal blocks. It drips the
// blocks. A node that fetched them would hold up the handoff, or index times that never come.
func falsePayloads(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		e := newFalseEngine(g, 0, falsePayloadsDrip)
		var chains sync.Map // For each last work block, a function that forges on it once.
		e.lie(ctx, func(ctx context.Context, peer p2p.PeerID, status *peers.Status) {
			last, found := e.header(ctx, peer, status.LastWork.Hash)
			if !found {
				return
			}
			tips, _ := chains.LoadOrStore(status.LastWork.Hash, sync.OnceValue(func() []wire.Hash {
				return []wire.Hash{
					e.forgePayloads(last, falsePayloadsCount, last.TimeMs+1), e.forgePayloads(last, blocksMax, 1<<63),
				}
			}))
			status.Terminals = tips.(func() []wire.Hash)()
		})
	})
}

// forgePayloads returns the hash of a work block on top of them.
func (e *falseEngine) forgePayloads(tip ledger.Header, count, firstMs uint64) wire.Hash {
	for i := range count {
		tip = e.forge(tip, ledger.KindStaked, firstMs+i)
	}
	tip = e.forge(tip, ledger.KindWork, firstMs+count)
	return tip.Hash()
}
