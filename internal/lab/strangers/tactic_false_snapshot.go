package strangers

import (
	"context"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/execution/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// falseSnapshot offers a snapshot at the newest finalized block that it has heard of, and serves none.
// A node with an empty disk that tried only the newest offer would never reach the real ones.
// Nodes heed only the usual heights, so it also claims the real ones, and stalls whoever asks it for those.
func falseSnapshot(ctx context.Context, s *stranger) {
	s.join(ctx, home.EnginePart, func(g *guise) {
		var mu sync.Mutex
		var newest ledger.Ref
		var genuine []ledger.Ref
		for _, name := range []string{"pivot/1", "chunk/1"} {
			g.host.Serve(p2p.ServiceConfig{Name: name, RequestBytesMax: anyBytesMax,
				Handle: func(ctx context.Context, from p2p.PeerID, _ []byte) ([]byte, error) {
					g.noteFrom(from, "its questions on "+name+" stalled")
					<-ctx.Done()
					return nil, p2p.ErrBusy
				}})
		}
		newFalseEngine(g, 0, 0).lie(ctx, func(_ context.Context, _ p2p.PeerID, status *peers.Status) {
			mu.Lock()
			defer mu.Unlock()
			if status.Finalized.Height > newest.Height {
				newest = status.Finalized
			}
			if status.Finalized == newest && len(status.Snapshots) > 0 {
				genuine = status.Snapshots
			}
			status.Finalized, status.Snapshots = newest, append([]ledger.Ref{newest}, genuine...)
		})
	})
}
