package strangers

import (
	"context"
	"time"

	beaconpeers "github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// disagree claims other handoff settings, and a time that is an hour ahead. A node that counted heads
// would think that it is the odd one out, or that its clock is wrong.
func disagree(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		newFalseEngine(g, 0, 0).lie(ctx, func(_ context.Context, _ p2p.PeerID, status *peers.Status) {
			status.Digest = wire.Hash{1}
		})
	})
	s.join(ctx, home.ConsensusPart, func(g *guise) {
		newFalseBeacon(ctx, g, func() *beaconpeers.Status {
			return &beaconpeers.Status{TimeMs: uint64(time.Now().Add(time.Hour).UnixMilli()), Vouches: true}
		})
	})
}
