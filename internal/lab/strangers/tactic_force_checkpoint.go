package strangers

import (
	"context"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// forceCheckpoint claims to be far ahead, and to have pruned what its peer needs. Asked for a
// checkpoint, it waits until some node has one that is high enough, and passes that on. The checkpoint
// is real, but a node that restarted from it might drop notarized blocks, or fall silent for a while.
func forceCheckpoint(ctx context.Context, s *stranger) {
	s.join(ctx, home.ConsensusPart, func(g *guise) {
		b := newFalseBeacon(ctx, g, boast(1<<49))
		var checkpoints *p2p.Service
		answer := func(ctx context.Context, _ p2p.PeerID, wanted *checkpointRequest) any {
			for sleep(ctx, beat) {
				if leader, height := b.leader(); height > wanted.AboveHeight {
					if offer := ask[peers.Offer](ctx, checkpoints, leader, wanted); offer != nil {
						return offer
					}
				}
			}
			return nil
		}
		checkpoints = serve(g, "beacon-checkpoint/1", answer)
	})
}
