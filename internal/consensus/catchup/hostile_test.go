package catchup_test

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/await"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type blocksAnswer struct {
	Blocks        [][]byte      `ssz-max:"64,7225344"`
	Finalizations []beacon.Vote `ssz-max:"1"`
}

// Each liar says that all the heights are final, which has it asked before the peer that is being
// followed, and answers with a block that hangs from nothing. That is no proof against it.
func TestLiarsWhoAnswerInAnHonestPeersPlaceDoNotKeepItsChainAway(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		for range 4 {
			liar := p2ptest.New(t, p2ptest.Config())
			serve := func(name string, answer func(request []byte) any) {
				liar.Serve(p2p.ServiceConfig{Name: name, RequestBytesMax: 8 << 10, ResponseBytesMax: 8 << 10, Burst: 1000,
					Handle: func(_ context.Context, _ p2p.PeerID, request []byte) ([]byte, error) {
						return wire.Marshal(answer(request))
					}})
			}
			serve("beacon-status/1", func([]byte) any { return &peers.Status{HeadHeight: 1000, FinalizedHeight: 1000} })
			serve("beacon-range/1", func(request []byte) any {
				height := binary.LittleEndian.Uint64(request)
				orphan := beacon.Block{Header: beacon.Header{Parent: wire.Hash{1}, Height: height}}
				orphan.Header.Position.Era = 9
				return &blocksAnswer{Blocks: [][]byte{wire.MustMarshal(&orphan)}}
			})
			p2ptest.Start(t, liar.Run)
			w.boot = append(w.boot, liar)
		}
		chain := w.chain().GrowFinal(2).Grow(200)
		w.serve(&server{Chain: chain})
		w.awaitLevel(w.join(w.chain().GrowFinal(2).Store, nil), chain)
	})
}

func TestAKnownBlockPaddedWithJunkIsNoProgressAndGetsItsSenderBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().Grow(1)
		padded := *chain.Tip()
		padded.Payloads = []ledger.Block{{Body: ledger.Body{Transfers: make([]ledger.Transfer, 14000)}}}
		liar := p2ptest.New(t, p2ptest.Config())
		for name, answer := range map[string]any{
			"beacon-status/1": &peers.Status{Head: wire.Hash{1}, HeadHeight: 1, HeadPosition: beacon.Position{Era: 9}},
			"beacon-range/1":  &blocksAnswer{Blocks: [][]byte{wire.MustMarshal(&padded)}},
		} {
			liar.Serve(p2p.ServiceConfig{Name: name, RequestBytesMax: 8 << 10, ResponseBytesMax: 8 << 20,
				Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return wire.Marshal(answer) }})
		}
		p2ptest.Start(t, liar.Run)
		w.boot = append(w.boot, liar)
		c := w.join(chain.Store, nil)
		p2ptest.Await(t, "the liar is banned", func() bool { return c.host.Banned(liar.ID()) })
	})
}

func TestACheckpointBelowNotarizedBlocksDeletesNoneOfThem(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().GrowFinal(5)
		checkpoint, block := chain.Status().Finalized, chain.Tip()
		held := consensustest.NewStore(t)
		held.Save(core.Save{Blocks: chain.GrowFinal(3).Blocks})
		c := w.join(held, nil)
		if restarted, err := c.Restart(t.Context(), checkpoint, block); restarted || err != nil {
			t.Fatalf("restarted: %t (%v)", restarted, err)
		}
		if view := c.View(); view.Finalized.Header != block.Header || view.TopHeight != 8 || held.Oldest() != 1 ||
			held.Block(chain.Tip().Header.Hash()) == nil {
			t.Errorf("blocks %d to %d are held, and %s is final", held.Oldest(), view.TopHeight, view.Finalized.Header.Ref())
		}
	})
}

func TestAPeerThatSaysItHasPrunedForcesNoCheckpointWhileAnotherHasTheBlocks(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().GrowFinal(40)
		pruned := consensustest.NewStore(t)
		pruned.Restart(chain.Status().Finalized, chain.Tip())
		liar := *chain
		liar.Store = pruned
		var heard atomic.Bool
		w.serve(&server{Chain: &liar, claim: func(*core.Status) { heard.Store(true) }})
		w.serve(&server{Chain: chain, claim: func(s *core.Status) {
			if !heard.Load() {
				s.Head = beacon.Header{}
			}
		}})
		c := w.join(consensustest.NewStore(t), nil)
		w.awaitLevel(c, chain)
		if c.store.Oldest() != 1 {
			t.Errorf("the node skipped to height %d", c.store.Oldest())
		}
	})
}

func TestANodeWhosePeersHaveAllPrunedTakesANearCheckpointInTheEnd(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().GrowFinal(40)
		chain.Store = consensustest.NewStore(t)
		chain.Store.Restart(chain.Status().Finalized, chain.Tip())
		w.serve(&server{Chain: chain})
		w.awaitLevel(w.join(consensustest.NewStore(t), nil), chain)
	})
}

func (w *world) trust(chain *consensustest.Chain, closed beacon.Era) *catchup.Trusted {
	trusted, err := catchup.NewTrusted(chain.Store.Eras(closed, 1)[0])
	if err != nil {
		w.Fatal(err)
	}
	return trusted
}

func TestACheckpointWhoseHeaderIsDamagedIsRefused(t *testing.T) {
	chain := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))
	for chain.Parent = nil; len(chain.Store.Eras(0, 1)) == 0; {
		chain.GrowFinal(1)
	}
	proof := chain.Store.Eras(0, 1)[0]
	for _, damaged := range []bool{false, true} {
		if _, err := catchup.NewTrusted(proof); err != nil != damaged {
			t.Errorf("damaged is %t, and it ended with %v", damaged, err)
		}
		proof.Closing.Certified.StateRoot[0] ^= 1
	}
}

func TestTheOperatorsCheckpointLeadsIntoAnEraThatHasFinalizedNothing(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		for chain.GrowFinal(1); len(chain.Store.Eras(0, 1)) == 0; {
			chain.GrowFinal(1)
		}
		// The second node has the era's last block, but never heard that it was final.
		held := consensustest.NewStore(t)
		held.Save(core.Save{Blocks: chain.Blocks})
		w.serve(&server{Chain: chain.Grow(30)})
		w.awaitLevel(w.join(consensustest.NewStore(t), w.trust(chain, 0)), chain)
		if w.awaitLevel(w.join(held, w.trust(chain, 0)), chain); held.Oldest() != 1 {
			t.Errorf("a node that held the checkpoint's block lost those before %d", held.Oldest())
		}
	})
}

// forge serves a block that the set of era 1 has finalized, though its era is long over.
func (w *world) forge(honest *consensustest.Chain, round beacon.Round) *server {
	set, state := w.trust(honest, 0).Committee, w.chain().GrowFinal(300).Status().Finalized.State
	block := &beacon.Block{Header: beacon.Header{
		Parent: wire.Hash{9}, Height: 4000, Slot: 4000, Position: beacon.Position{Era: set.Era, Round: round},
		StateRoot: state.Root(),
	}}
	block.Header.BodyHash = block.Body.Hash()
	block.Signature = consensustest.Stamp(block.Header.Root(w.Core.Checker.BeaconID))
	finalization := w.Certificate(set, block.Header.Statement(beacon.Finalize))
	liar := w.chain()
	liar.Store.Save(core.Save{Blocks: []*beacon.Block{block}})
	return w.serve(&server{Chain: liar, claim: func(s *core.Status) {
		proof := &beacon.FinalityProof{Finalization: *finalization, Certified: block.Header}
		s.Head, s.Finalized = block.Header, core.Checkpoint{Header: block.Header, State: state, Proof: proof}
	}})
}

func TestAPastSetIsNotBelievedAboutARoundThatCannotHaveCome(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest := w.chain()
		honest.Parent = nil
		liar := w.forge(honest.GrowFinal(600), 1_000_000)
		c := w.join(consensustest.NewStore(t), w.trust(honest, 0))
		p2ptest.Await(t, "it decides", func() bool { return c.host.Banned(liar.host.ID()) || c.View().TopHeight > 0 })
		if height := c.View().TopHeight; height > 0 {
			t.Errorf("the node restarted at height %d", height)
		}
	})
}

func TestAPastSetIsNotBelievedAgainstAChosenPeersProofOfHowItsEraEnded(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest := w.chain()
		honest.Parent = nil
		w.forge(honest.GrowFinal(600), 1000)
		// The witness offers no chain, so that the forgery is sure to be looked at first.
		witness := w.serve(&server{Chain: honest, claim: func(s *core.Status) { *s = core.Status{} }})
		c := w.join(consensustest.NewStore(t), w.trust(honest, 0))
		p2ptest.Await(t, "it decides", func() bool {
			return strings.Contains(c.syncer.Obstacle(), "two histories") || c.View().TopHeight > 0
		})
		if height := c.View().TopHeight; height > 0 || c.host.Banned(witness.host.ID()) {
			t.Errorf("the node restarted at height %d, or banned the witness", height)
		}
	})
}

// ask fetches a block from a node by its hash and by its height, and returns all that it is sent.
func (w *world) ask(c *client, header *beacon.Header) (blocks []*beacon.Block) {
	host := p2ptest.New(w, p2ptest.Config())
	exchange := peers.New(peers.Config{Host: host})
	if _, err := host.Learn(c.host.Address()); err != nil {
		w.Fatal(err)
	}
	byHash, err := exchange.Block(w.Context(), c.host.ID(), header.Hash(), 0, new(p2p.Arrival))
	if err != nil {
		w.Fatal(err)
	}
	byHeight, err := exchange.Range(w.Context(), c.host.ID(), header.Height, 1, new(p2p.Arrival))
	if err != nil {
		w.Fatal(err)
	}
	return append(byHash.Blocks, byHeight.Blocks...)
}

// No hash covers a block's notarization, so whoever serves a checkpoint can leave it out.
func TestANodeIsNotBlamedForTheBlockThatCameWithItsCheckpoint(t *testing.T) {
	for name, strips := range map[string]bool{"whole": false, "stripped": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain().GrowFinal(40)
				block := *chain.Tip()
				if strips {
					block.Notarizations = nil
				}
				final, supplier := chain.Status().Finalized, p2ptest.New(t, p2ptest.Config())
				for name, answer := range map[string]any{
					"beacon-status/1": &peers.Status{
						Head: block.Header.Hash(), HeadHeight: 40, HeadPosition: block.Header.Position, FinalizedHeight: 40, OldestHeight: 40,
					},
					"beacon-checkpoint/1": &peers.Offer{
						Proof: *final.Proof, Block: block, Summary: final.State.Summary(), Tables: final.State.Tables(),
					},
				} {
					supplier.Serve(p2p.ServiceConfig{Name: name, RequestBytesMax: 8 << 10, ResponseBytesMax: 8 << 20,
						Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) { return wire.Marshal(answer) }})
				}
				p2ptest.Start(t, supplier.Run)
				w.boot = append(w.boot, supplier)
				restarted := w.join(consensustest.NewStore(t), nil)
				w.awaitLevel(restarted, chain)

				w.boot = nil
				behind := w.join(w.chain().GrowFinal(39).Store, nil)
				for _, served := range w.ask(restarted, &block.Header) {
					if err := behind.Import(t.Context(), []*beacon.Block{served}, nil); errors.Is(err, p2p.ErrMisbehaved) {
						t.Error("it would be banned:", err)
					}
				}
			})
		})
	}
}

// The liar has relayed the last block, so it is asked first. It answers with the right header and a
// body that names an unknown era, which is no proof against it.
func TestAMissingBlockIsAskedOfAnotherPeerAfterAnAnswerThatCannotBeTaken(t *testing.T) {
	for name, spoils := range map[string]bool{"honest": false, "spoilt": true} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				chain := w.chain().Grow(2)
				block := *chain.Tip()
				if spoils {
					block.Body.Closings = []beacon.Vote{{Statement: beacon.Statement{Position: beacon.Position{Era: 9}}}}
				}
				liar := p2ptest.New(t, p2ptest.Config())
				liar.Serve(p2p.ServiceConfig{Name: "beacon-block/1", RequestBytesMax: 8 << 10, ResponseBytesMax: 8 << 20, Burst: 1 << 20,
					Handle: func(context.Context, p2p.PeerID, []byte) ([]byte, error) {
						return wire.Marshal(&blocksAnswer{Blocks: [][]byte{wire.MustMarshal(&block)}})
					}})
				p2ptest.Start(t, liar.Run)
				w.boot = append(w.boot, liar)
				w.serve(&server{Chain: chain, claim: func(s *core.Status) { *s = core.Status{} }})
				c := w.join(w.chain().Grow(1).Store, nil)
				p2ptest.Await(t, "it has both peers", func() bool { return len(c.host.Peers()) == 2 })
				c.syncer.SetRelayer(liar.ID())
				p2ptest.Await(t, "it has the block", func() bool {
					c.syncer.Fetch(block.Header.Hash())
					return c.store.Link(block.Header.Hash()) != nil
				})
			})
		})
	}
}

// Only a checkpoint can close a long gap. Hosts in four subnets ask for one again as soon as they have had one.
func TestPeersWhoKeepAskingForCheckpointsDoNotKeepOneFromAReturningNode(t *testing.T) {
	for name, subnets := range map[string]int{"alone": 0, "crowded": 4} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				// Real slots, since what counts as a flowing answer is set against them and the real pace.
				w.Core.Clock = beacon.Clock{GenesisMs: uint64(time.Now().Add(-2 * time.Hour).UnixMilli()), SlotMs: 2000}
				chain := w.chain().GrowFinal(1100)
				chain.Alter = func(payload *ledger.Block) {
					payload.Body.Transfers = make([]ledger.Transfer, 4000)
					payload.Header.BodyHash = payload.Body.Hash()
				}
				// With a proxy, which it never dials, the server does not take its callers to be on its own machine.
				config := p2ptest.Config()
				config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", capFor(625_000)
				s := w.serve(&server{Chain: chain.GrowFinal(1), host: p2ptest.New(t, config)})
				for range subnets {
					host := p2ptest.New(t, p2ptest.Config(s.host))
					checkpoints := host.Serve(p2p.ServiceConfig{Name: "beacon-checkpoint/1", RequestBytesMax: 8, ResponseBytesMax: 8 << 20})
					p2ptest.Start(t, host.Run)
					p2ptest.Await(t, "it is a peer", func() bool { return s.host.Remote(host.ID()).IsPeer })
					p2ptest.Start(t, func(ctx context.Context) error {
						for ctx.Err() == nil {
							if _, err := checkpoints.Request(ctx, s.host.ID(), make([]byte, 8)); err != nil {
								await.Sleep(ctx, 2*time.Second)
							}
						}
						return nil
					})
				}
				w.awaitLevel(w.join(consensustest.NewStore(t), nil), chain)
			})
		})
	}
}
