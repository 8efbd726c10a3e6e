//go:build slow

package catchup_test

import (
	"context"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// A hoard shows an old finalization, and is slow over every answer.
type hoard struct{ status core.Status }

func (h *hoard) Status() core.Status {
	time.Sleep(2 * time.Second)
	return h.status
}

func (*hoard) Unfinalized(context.Context, uint64, int) []beacon.Ref { return nil }

// dole has a caller hand a node the finalized blocks above height 10, one in three seconds.
func (w *world) dole(to *client) {
	doled, host := w.chain().GrowFinal(10), p2ptest.New(w, p2ptest.Config(to.host))
	peers.New(peers.Config{Host: host, Store: doled.Store, Chain: &hoard{w.chain().GrowFinal(200).Status()}, Slots: w.Core.Clock,
		Vouches: func() bool { return true }, OnStatus: func(p2p.PeerID, *peers.Status) {}})
	p2ptest.Start(w, host.Run)
	p2ptest.Start(w, func(ctx context.Context) error {
		for range await.Ticks(ctx, 3*time.Second) {
			doled.GrowFinal(1)
		}
		return nil
	})
	p2ptest.Await(w, "the node has heard the caller", to.syncer.FarBehind)
}

func TestAPeerThatDolesOutPrunedBlocksDoesNotKeepANodeFromACheckpoint(t *testing.T) {
	for name, doles := range map[string]bool{"control": false, "one peer doles": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-3 * time.Hour).UnixMilli()), SlotMs: 2000}
				live, c := w.chain().GrowFinal(2600), w.join(w.chain().GrowFinal(10).Store, nil)
				if doles {
					w.dole(c)
				}
				w.serve(&server{Chain: live, host: p2ptest.New(t, p2ptest.Config(c.host))})
				began := time.Now()
				for ; c.View().Finalized.Header != live.Tip().Header; time.Sleep(time.Second) {
					if time.Since(began) > threeEpochs {
						t.Fatalf("it has finalized height %d, and the honest peer's blocks begin at %d", c.store.FinalizedHeight(), live.Store.Oldest())
					}
				}
				t.Logf("it took %v", time.Since(began))
			})
		})
	}
}
