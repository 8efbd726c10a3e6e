package catchup_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestANodeThatStartedFromACheckpointComesToHoldEveryEraProof(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		w.serve(&server{Chain: chain.GrowFinal(2600)})
		c := w.join(consensustest.NewStore(t), w.trust(chain, 9))
		w.awaitLevel(c, chain)
		p2ptest.Await(t, "its engine has them all", func() bool { return c.engine.State().Eras == 10 })
		if !reflect.DeepEqual(c.store.Eras(0, 100), chain.Store.Eras(0, 100)) {
			t.Error("its proofs are not its peer's")
		}
	})
}

// No peer ever has that proof. It can be checked only by the set that the earlier ones lead to.
func TestTheProofThatTheOperatorGaveIsKeptOnceItCanBeChecked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		late := *chain.GrowFinal(2600)
		late.Store = consensustest.NewStore(t)
		late.Store.Restart(chain.Status().Finalized, chain.Tip())
		w.serve(&server{Chain: &late})
		c := w.join(consensustest.NewStore(t), w.trust(chain, 9))
		if w.awaitLevel(c, chain); len(c.store.Eras(0, 100)) != 0 {
			t.Error("it holds a proof that it cannot have checked")
		}
		for _, proof := range chain.Store.Eras(0, 9) {
			late.Store.AddEras([]beacon.EraProof{*proof})
		}
		p2ptest.Await(t, "it has all ten", func() bool { return len(c.store.Eras(0, 100)) == 10 })
		if !reflect.DeepEqual(c.store.Eras(0, 100), chain.Store.Eras(0, 100)) {
			t.Error("they are not the chain's")
		}
	})
}

func TestADamagedSignatureInTheCheckpointIsNeverKept(t *testing.T) {
	for name, later := range map[string]int{"its own block": 0, "a later block": 10, "a later era": 300} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain()
				for chain.Parent = nil; len(chain.Store.Eras(2, 1)) == 0; {
					chain.GrowFinal(1)
				}
				w.serve(&server{Chain: chain.GrowFinal(later).Grow(30)})
				trusted := w.trust(chain, 2)
				trusted.Closing.Finalization.Signature[0] ^= 1
				c := w.join(consensustest.NewStore(t), trusted)
				w.awaitLevel(c, chain)
				p2ptest.Await(t, "it has its peer's proofs", func() bool { return reflect.DeepEqual(c.store.Eras(0, 100), chain.Store.Eras(0, 100)) })
			})
		})
	}
}

// The era that the checkpoint opens has finalized nothing, so the node starts from the checkpoint's own block.
func TestTheCheckpointsOwnBlockGetsAProofThatHasBeenChecked(t *testing.T) {
	for name, c := range map[string]struct{ file, peer byte }{
		"control": {0, 0}, "the file's is damaged": {1, 0}, "the peer's is": {0, 1}, "both are": {1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain()
				for chain.Parent = nil; len(chain.Store.Eras(2, 1)) == 0; {
					chain.GrowFinal(1)
				}
				trusted, offered := w.trust(chain, 2), chain.Grow(30).Status().Finalized.Proof
				want := offered.Finalization.Signature
				trusted.Closing.Finalization.Signature[0] ^= c.file
				offered.Finalization.Signature[0] ^= c.peer
				w.serve(&server{Chain: chain})
				node := w.join(consensustest.NewStore(t), trusted)
				if c.file&c.peer == 0 {
					w.awaitLevel(node, chain)
				} else {
					time.Sleep(10 * time.Second)
				}
				if proof := node.Status().Finalized.Proof; proof != nil && proof.Finalization.Signature != want {
					t.Error("its finalized block's proof has the damaged signature")
				}
			})
		})
	}
}

// The validators of era 0 sign a second ending, which names the true set of era 1.
func TestKnownIssueAPaidOutSetPlantsAFalsePastBehindACheckpoint(t *testing.T) {
	var symptom error
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		chain.GrowFinal(1100)
		forged := chain.Store.Eras(0, 1)[0]
		header := *forged.Closing.Final()
		header.Payload = wire.Hash{1}
		forged.Closing.Certified, forged.Closing.Boundaries = header, nil
		vote := &forged.Closing.Finalization
		vote.Statement = header.Statement(beacon.Finalize)
		seed, root := w.Genesis.State.Committees()[0].Seed, vote.Statement.Root(w.Core.Checker.BeaconID)
		vote.Signature = consensustest.Stamp(wire.Sum("", seed[:], root[:]))
		chain.Store.AddEras([]beacon.EraProof{*forged})
		w.serve(&server{Chain: chain})
		c := w.join(consensustest.NewStore(t), w.trust(chain, 3))
		w.awaitLevel(c, chain)
		for i := 0; i < 30 && symptom == nil; i++ {
			time.Sleep(time.Second)
			if held := c.store.Eras(0, 1); len(held) > 0 && *held[0].Closing.Final() == header {
				symptom = errors.New("it holds a proof of a block that is no ancestor of its checkpoint")
			}
		}
	})
	knownissue.Shows(t, symptom)
}

// The honest peer has no proof, so the node hears the forger alone.
func TestEraProofsThatDoNotLeadToTheCheckpointAreNotKept(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest, forged := w.chain(), w.chain()
		honest.Parent, forged.Parent, forged.Slot = nil, nil, 1
		honest.GrowFinal(1100)
		for len(forged.Store.Eras(3, 1)) == 0 { // So that its own history ends the checkpoint's era.
			forged.GrowFinal(1)
		}
		late := *honest
		late.Store = consensustest.NewStore(t)
		late.Store.Restart(honest.Status().Finalized, honest.Tip())
		w.serve(&server{Chain: &late})
		w.serve(&server{Chain: forged})
		c := w.join(consensustest.NewStore(t), w.trust(honest, 3))
		w.awaitLevel(c, honest)
		time.Sleep(10 * time.Second)
		if held := c.store.Eras(0, 100); len(held) != 0 || c.syncer.Obstacle() != "" {
			t.Errorf("it holds %d proofs, and says %q", len(held), c.syncer.Obstacle())
		}
	})
}
