package catchup_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestANodeThatStartedFromACheckpointComesToHoldEveryEraProof(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		w.serve(&server{Chain: chain.GrowFinal(2600)})
		c := w.join(consensustest.NewStore(t), w.trust(chain, 9))
		if w.awaitLevel(c, chain); len(c.store.Eras(9, 1)) == 0 {
			t.Error("it lacks the proof that its operator gave it")
		}
		p2ptest.Await(t, "its engine has them all", func() bool { return c.engine.State().Eras == 10 })
		if !reflect.DeepEqual(c.store.Eras(0, 100), chain.Store.Eras(0, 100)) {
			t.Error("its proofs are not its peer's")
		}
	})
}

// The honest peer has only the newest proof at first, so the node hears the forger alone.
func TestEraProofsThatDoNotLeadToTheCheckpointAreNotKept(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest, forged := w.chain(), w.chain()
		honest.Parent, forged.Parent, forged.Slot = nil, nil, 1
		honest.GrowFinal(1100)
		forged.GrowFinal(900)
		late := *honest
		late.Store = consensustest.NewStore(t)
		late.Store.Restart(honest.Status().Finalized, honest.Tip())
		w.serve(&server{Chain: &late})
		w.serve(&server{Chain: forged})
		c := w.join(consensustest.NewStore(t), w.trust(honest, 3))
		w.awaitLevel(c, honest)
		time.Sleep(10 * time.Second)
		if held := c.store.Eras(0, 100); len(held) != 1 || c.syncer.Obstacle() != "" {
			t.Errorf("it holds %d proofs, and says %q", len(held), c.syncer.Obstacle())
		}
	})
}
