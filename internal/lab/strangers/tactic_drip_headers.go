package strangers

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const (
	dripHeadersCount = 16 * headersMax
	dripHeadersDelay = 8 * time.Second
)

// dripHeaders claims vast work, on a long chain of difficulty 1 that hangs from nothing, and sends its
// headers as slowly as it dares. A node with few places for such walks would have none left for the real chain.
func dripHeaders(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		e := newFalseEngine(g, dripHeadersDelay, 0)
		tip := ledger.Header{Height: 1 << 40, TimeMs: uint64(s.number), TotalWork: 1 << 50}
		for range dripHeadersCount {
			tip = e.forge(tip, ledger.KindWork, tip.TimeMs+uint64(s.Slot.Milliseconds()))
		}
		e.lie(ctx, func(_ context.Context, _ p2p.PeerID, status *peers.Status) { claimWork(status, tip) })
	})
}
