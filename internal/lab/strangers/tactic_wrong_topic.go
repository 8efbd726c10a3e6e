package strangers

import (
	"context"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

// wrongTopic hurries each new beacon block to every target, as a sign of life. If a message that was seen on one topic
// counts as a duplicate on another, they then drop the block itself. It earns a ban, so one stranger does it for each block.
func wrongTopic(ctx context.Context, s *stranger) {
	s.join(ctx, home.ConsensusPart, func(g *guise) {
		wrong, err := g.host.Join(p2p.TopicConfig{
			Name:   "signs-of-life/1",
			Handle: func(context.Context, p2p.PeerID, []byte) p2p.Verdict { return p2p.Ignore },
			ID:     func(message []byte) [32]byte { return sha256.Sum256(append([]byte{0}, message...)) },
		})
		if err != nil {
			return
		}
		var spent atomic.Bool
		_, _ = g.host.Join(p2p.TopicConfig{
			Name: peers.BlocksTopic,
			Handle: func(ctx context.Context, from p2p.PeerID, block []byte) p2p.Verdict {
				if spent.Load() || len(wrong.Peers()) < len(s.Targets)*2/3 || !s.deeds.claim(sha256.Sum256(block)) {
					return p2p.Ignore
				}
				spent.Store(true)
				if wrong.Publish(ctx, block) == nil {
					g.noteFrom(from, "its block sent on under another topic")
				}
				time.AfterFunc(beat, s.retire)
				return p2p.Ignore
			},
		})
	})
}
