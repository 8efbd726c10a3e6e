package catchup_test

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// The genesis is older than the withdrawal delay, and the checkpoint is not.
func TestPaidOutKeysMisleadNoNewNodeAndARecentCheckpointLetsItJoin(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest, forged := w.chain(), w.chain()
		honest.Parent, forged.Parent, forged.Slot = nil, nil, 1
		trusted := w.trust(honest.GrowFinal(600), 1)
		lifetimeMs := uint64(time.Now().UnixMilli()) - w.Core.Clock.StartMs(trusted.AnchorSlot/8)
		w.expiry = driver.TrustConfig{LifetimeMs: lifetimeMs, Home: home.Home(t.TempDir())}
		w.serve(&server{Chain: forged.GrowFinal(900)})

		c := w.join(consensustest.NewStore(t), nil)
		if time.Sleep(5 * time.Second); !c.TrustExpired() || c.View().TopHeight > 0 || len(c.store.Eras(0, 1)) > 0 {
			t.Errorf("with no checkpoint it took the forged chain to height %d, or its eras", c.View().TopHeight)
		}
		w.serve(&server{Chain: honest})
		w.awaitLevel(w.join(consensustest.NewStore(t), trusted), honest)
	})
}
