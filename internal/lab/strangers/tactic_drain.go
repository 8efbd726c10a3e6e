package strangers

import (
	"context"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const drainEvery = 50 * time.Millisecond

// drain asks for the largest answers again and again. A few bytes of question may cost a node its
// uplink, which its votes need, or its disk.
func drain(ctx context.Context, s *stranger) {
	draw := func(ctx context.Context, g *guise, service *p2p.Service, peer p2p.PeerID, request any) {
		if _, err := service.Request(ctx, peer, wire.MustMarshal(request)); err == nil {
			g.noteFrom(peer, "answers drawn")
		}
	}
	s.join(ctx, home.EnginePart, func(g *guise) {
		e := newFalseEngine(g, 0, 0)
		g.atEachPeer(ctx, drainEvery, func(ctx context.Context, peer p2p.PeerID) {
			if heard, found := e.heard.Load(peer); found {
				head := heard.(peers.Status).Head.Hash
				draw(ctx, g, e.headers, peer, &span{Newest: head, Count: headersMax})
				draw(ctx, g, e.blocks, peer, &span{Newest: head, Count: blocksMax})
			}
		})
	})
	s.join(ctx, home.ConsensusPart, func(g *guise) {
		ranges, checkpoints := g.caller("beacon-range/1"), g.caller("beacon-checkpoint/1")
		g.atEachPeer(ctx, drainEvery, func(ctx context.Context, peer p2p.PeerID) {
			draw(ctx, g, ranges, peer, &rangeRequest{FromHeight: 1, Count: blocksMax})
			draw(ctx, g, checkpoints, peer, &checkpointRequest{})
		})
	})
}
