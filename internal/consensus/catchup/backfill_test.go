package catchup_test

import (
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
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

// The validators of era 0 sign again, and the node hears only a peer that shows their work.
func TestAPaidOutSetPlantsNoFalsePastBehindACheckpoint(t *testing.T) {
	sign := func(w *world, signers *beacon.Set, proof *beacon.FinalityProof) {
		vote := &proof.Finalization
		vote.Statement = proof.Certified.Statement(beacon.Finalize)
		root := vote.Statement.Root(w.Core.Checker.BeaconID)
		vote.Signature = consensustest.Stamp(wire.Sum("", signers.Seed[:], root[:]))
	}
	for name, forge := range map[string]func(w *world, first, second *beacon.EraProof){
		"control": nil,
		"another ending, which names the true next set": func(_ *world, first, _ *beacon.EraProof) {
			first.Closing.Certified.Payload = wire.Hash{1}
		},
		"the true ending, under a block that names a false set": func(w *world, first, second *beacon.EraProof) {
			first.Next.Seed = wire.Hash{1}
			next, _ := beacon.NewCommittee(first.Next)
			boundary := first.Closing.Certified
			first.Closing.Boundaries = []beacon.Header{boundary}
			first.Closing.Certified.Boundary.Block, first.Closing.Certified.Boundary.NextSet = boundary.Hash(), next.Hash()
			sign(w, &first.Next, &second.Closing)
		},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain()
				chain.Parent = nil
				shown := chain.GrowFinal(1100).Store.Eras(0, 2)
				first := shown[0]
				first.Closing.Certified, first.Closing.Boundaries = *first.Closing.Final(), nil
				if forge != nil {
					forge(w, first, shown[1])
				}
				sign(w, &w.Genesis.State.Current().Set, &first.Closing)
				chain.Store.AddEras([]beacon.EraProof{*first, *shown[1]})
				w.serve(&server{Chain: chain})
				c := w.join(consensustest.NewStore(t), w.trust(chain, 3))
				w.awaitLevel(c, chain)
				time.Sleep(30 * time.Second)
				if kept := c.store.FirstMissingEra() > 0; kept != (forge == nil) {
					t.Errorf("it holds that proof: %t", kept)
				}
			})
		})
	}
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

// Only the node that gave the checkpoint saw its era close. The peer has the boundary, and nothing that makes it final.
func TestANodeThatAwaitsItsCheckpointsBlockShowsPeersWhatFinalizedIt(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		for chain.Parent = nil; len(chain.Store.Eras(0, 1)) == 0; {
			chain.GrowFinal(1)
		}
		trusted := w.trust(chain, 0)
		var shown atomic.Bool
		host, behind := p2ptest.New(t, p2ptest.Config()), &server{Chain: w.chain()}
		peers.New(peers.Config{Host: host, Store: behind.Store, Chain: behind, Slots: w.Core.Clock, Vouches: func() bool { return true },
			OnStatus: func(_ p2p.PeerID, status *peers.Status) {
				shown.Store(slices.ContainsFunc(status.Certificates, func(v beacon.Vote) bool {
					return reflect.DeepEqual(v, trusted.Closing.Finalization)
				}))
			}})
		p2ptest.Start(t, host.Run)
		w.joinAs(p2ptest.Config(host), consensustest.NewStore(t), trusted)
		p2ptest.Await(t, "its peer has been shown the closing finalization", shown.Load)
	})
}

func TestANodeIsNotBannedForADamagedSignatureInTheCheckpointThatItAwaits(t *testing.T) {
	for name, damage := range map[string]byte{"control": 0, "damaged": 1} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain()
				for chain.Parent = nil; len(chain.Store.Eras(0, 1)) == 0; {
					chain.GrowFinal(1)
				}
				trusted := w.trust(chain, 0)
				trusted.Closing.Finalization.Signature[0] ^= damage
				behind := w.join(consensustest.NewStore(t), nil)
				waiting := w.joinAs(p2ptest.Config(behind.host), consensustest.NewStore(t), trusted)
				p2ptest.Await(t, "they have met", func() bool { return behind.host.Connected(waiting.host.ID()) || behind.host.Banned(waiting.host.ID()) })
				if time.Sleep(3 * time.Second); behind.host.Banned(waiting.host.ID()) {
					t.Error("it was banned for what it could not check")
				}
			})
		})
	}
}
