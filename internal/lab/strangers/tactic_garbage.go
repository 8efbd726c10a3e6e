package strangers

import (
	"context"
	"crypto/rand"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
)

const garbageBytes = 700

// garbage sends noise on the protocols that carry transfers and votes. That earns a ban, which should
// fall on nobody else, and should not make the next identity any cheaper to abuse.
func garbage(ctx context.Context, s *stranger) {
	for layer, names := range map[home.Part][]string{
		home.EnginePart:    {"transfers/3", "status/1", "compact-request/1", "compact-request/2", "compact-response/1"},
		home.ConsensusPart: {"votes/1", "host-news/1", "host-news/2", "compact-request/1", "compact-request/2", "compact-response/1"},
	} {
		s.join(ctx, layer, func(g *guise) {
			for _, name := range names {
				stream := g.host.Stream(p2p.StreamConfig{
					Name: name, MessageBytesMax: anyBytesMax, Handle: func(p2p.PeerID, []byte) error { return nil },
				})
				g.atEachPeer(ctx, beat, func(_ context.Context, peer p2p.PeerID) {
					noise := make([]byte, garbageBytes)
					_, _ = rand.Read(noise) // Documented never to fail.
					stream.Send(peer, noise)
				})
			}
		})
	}
}
