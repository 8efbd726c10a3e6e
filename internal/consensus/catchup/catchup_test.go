package catchup_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/consensus/catchup"
	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/consensus/driver"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient"
	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type world struct {
	*testing.T
	*consensustest.Network

	boot   []*p2p.Host
	expiry driver.TrustConfig
	clock  clock.Clock // Of the syncers that join.
}

func newWorld(t *testing.T) *world {
	return &world{T: t, Network: consensustest.NewNetwork(t, 5000)}
}

func (w *world) chain() *consensustest.Chain { return w.NewChain(w, consensustest.NewStore(w)) }

// server answers from a chain, honestly unless its hooks say otherwise.
type server struct {
	*consensustest.Chain

	host   *p2p.Host
	claim  func(*core.Status)
	stalls bool
	ranges atomic.Int32
	served atomic.Int32 // Blocks.
}

func (s *server) Status() core.Status {
	status := s.Chain.Status()
	if s.claim != nil {
		s.claim(&status)
	}
	return status
}

func (s *server) Unfinalized(ctx context.Context, fromHeight uint64, limit int) (refs []beacon.Ref) {
	if s.ranges.Add(1); s.stalls {
		<-ctx.Done()
	}
	for _, block := range s.Blocks {
		if block.Header.Height >= fromHeight && len(refs) < limit {
			refs = append(refs, block.Header.Ref())
		}
	}
	s.served.Add(int32(len(refs)))
	return refs
}

func (w *world) serve(s *server) *server {
	if s.host == nil {
		s.host = p2ptest.New(w, p2ptest.Config())
	}
	peers.New(peers.Config{Host: s.host, Store: s.Store, Chain: s, Slots: w.Core.Clock,
		Vouches: func() bool { return true }, OnStatus: func(p2p.PeerID, *peers.Status) {}})
	p2ptest.Start(w, s.host.Run)
	w.boot = append(w.boot, s.host)
	return s
}

// capFor is the cap that has a server answer at a pace. The tests' chains are old, so it takes itself to be in a stall.
func capFor(bytesPerSecond int) int { return bytesPerSecond / p2p.StallPaces }

type client struct {
	*driver.Driver

	store  *store.Store
	host   *p2p.Host
	engine *consensustest.Engine
	syncer *catchup.Syncer
}

type nowhere struct{}

func (nowhere) SetPosition(beacon.Position, *beacon.Committee, func(*beacon.Committee) []wire.Hash) {}
func (nowhere) Announce(beacon.Vote)                                                                {}

// join starts a node without validators on a store. Its peers are the servers so far.
func (w *world) join(on *store.Store, trusted *catchup.Trusted) *client {
	return w.joinAs(p2ptest.Config(w.boot...), on, trusted)
}

func (w *world) joinAs(host p2p.Config, on *store.Store, trusted *catchup.Trusted) *client {
	host.NarrowWindows = true // As in a node.
	log := slog.New(slog.DiscardHandler)
	config := driver.Config{Core: w.Core, Genesis: w.Genesis, Store: on, Logger: log, Metrics: driver.NewMetrics(nil)}
	if config.Trust = w.expiry; trusted != nil {
		config.TrustedEra, config.Trust.CheckpointMs = trusted.Era, w.Core.Clock.StartMs(trusted.AnchorSlot)
	}
	d, err := driver.New(config)
	if err != nil {
		w.Fatal(err)
	}
	c := &client{Driver: d, store: on, host: p2ptest.New(w, host), engine: consensustest.NewEngine(w.Settings, w.Terminal)}
	feed := engineclient.New(engineclient.Config{Engine: c.engine, Store: on, Logger: log, OnResults: d.Executed,
		Report: func() engineapi.Report { return engineapi.Report{} }}, w.Settings)
	syncer := catchup.New(catchup.Config{Host: c.host, Store: on, Driver: d, Checker: w.Core.Checker, Slots: w.Core.Clock, Clock: w.clock, Trusted: trusted, Logger: log})
	c.syncer = syncer
	p2ptest.Start(w, func(ctx context.Context) error {
		return d.Run(ctx, driver.World{Collector: nowhere{}, Engine: feed, Fetch: syncer.Fetch, Offer: func(*beacon.Block) {}})
	})
	p2ptest.Start(w, func(ctx context.Context) error { feed.Run(ctx); return nil })
	p2ptest.Start(w, func(ctx context.Context) error { syncer.Run(ctx); return nil })
	p2ptest.Start(w, c.host.Run)
	return c
}

func (w *world) awaitLevel(c *client, with *consensustest.Chain) {
	w.Helper()
	want := with.Status()
	p2ptest.Await(w, "the node has the chain, and has ended its survey", func() bool {
		view := c.View()
		return view.Head == want.Head && view.Finalized.Header == want.Finalized.Header && view.Syncing.Text != "asking peers for their heads"
	})
}

func TestRangesBringAChainThroughTheTransitionAndAcrossEras(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		chain.GrowFinal(20).Parent = &w.Terminal
		chain.GrowFinal(300).Grow(100).GrowFinal(200).GrowNotarized(70)
		for range 3 {
			w.serve(&server{Chain: chain})
		}
		c := w.join(consensustest.NewStore(t), nil)
		w.awaitLevel(c, chain)
		p2ptest.Await(t, "the engine is there too", func() bool {
			s := c.engine.State()
			return s.Head.Hash == chain.Tip().Header.Payload && s.Finalized.Hash == chain.Status().Finalized.Header.Payload && s.Eras == 2
		})
		if c.store.Oldest() != 1 {
			t.Errorf("the node skipped to height %d", c.store.Oldest())
		}
	})
}

func TestBlocksTooLargeForOneAnswerStillCome(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Alter = func(payload *ledger.Block) {
			payload.Body.Transfers = make([]ledger.Transfer, 1500)
			payload.Header.BodyHash = payload.Body.Hash()
		}
		w.serve(&server{Chain: chain.GrowFinal(20)})
		w.awaitLevel(w.join(consensustest.NewStore(t), nil), chain)
	})
}

func TestANodeOnADeepDeadForkFindsTheLiveChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		stale := w.chain().GrowFinal(10).Grow(150)
		live := w.chain().GrowFinal(10)
		live.Slot++
		w.serve(&server{Chain: live.GrowFinal(90)})
		c := w.join(stale.Store, nil)
		w.awaitLevel(c, live)
		if c.store.Link(stale.Tip().Header.Hash()) != nil {
			t.Error("the dead fork is still on disk")
		}
	})
}

// The node was cut off at height 10, with blocks that never became final. Its peers finalized five others, stalled, and came back by a checkpoint.
func TestANodeWhoseOwnBlocksReachItsPeersFinalizedHeightTakesTheirCheckpoint(t *testing.T) {
	for name, own := range map[string]int{"they fall short": 4, "they reach it": 5, "they pass it": 40} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				w := newWorld(t)
				stale, live := w.chain().GrowFinal(10).Grow(own), w.chain().GrowFinal(10)
				live.Slot++
				live.GrowFinal(5).Store = consensustest.NewStore(t)
				live.Store.Restart(live.Status().Finalized, live.Tip())
				w.serve(&server{Chain: live.Grow(50)})
				c := w.join(stale.Store, nil)
				p2ptest.Await(t, "the node has their chain", func() bool {
					return c.View().Finalized.Header.Height == 15 && c.store.Link(live.Tip().Header.Hash()) != nil
				})
			})
		})
	}
}

func TestAfterACutARivalChainWithABetterRankIsFetchedWithoutASearchForTheFork(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		ours := w.chain().GrowFinal(10).Grow(12)
		theirs := w.chain().GrowFinal(10)
		theirs.Slot++
		theirs.Grow(12)
		// The test's chains have only first ranks, so the server claims the one rank that is better.
		s := w.serve(&server{Chain: theirs, claim: func(status *core.Status) { status.OpenerRank = 0 }})
		c := w.join(ours.Store, nil)
		p2ptest.Await(t, "the node has the chain", func() bool { return c.store.Link(theirs.Tip().Header.Hash()) != nil })
		if served := s.served.Load(); served > 12 {
			t.Errorf("%d blocks were sent, where 12 were lacking", served)
		}
	})
}

func TestWhatIsStoredOfARivalChainIsNotFetchedAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		stale := w.chain().GrowFinal(10).Grow(300)
		live := w.chain().GrowFinal(10)
		live.Slot++
		live.Grow(310)
		stale.Store.Save(core.Save{Blocks: live.Blocks[10:210]}) // As a pursuit that was cut short leaves it.
		s := w.serve(&server{Chain: live})
		c := w.join(stale.Store, nil)
		p2ptest.Await(t, "the node has the chain", func() bool { return c.store.Link(live.Tip().Header.Hash()) != nil })
		if served := s.served.Load(); served > 200 {
			t.Errorf("%d blocks were sent, where 110 were lacking", served)
		}
	})
}

func TestAnEmptyDiskRestartsFromACheckpointAndKeepsEveryEraProof(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		w.serve(&server{Chain: chain.GrowFinal(2600).Grow(5)})
		c := w.join(consensustest.NewStore(t), nil)
		w.awaitLevel(c, chain)
		if oldest, eras := c.store.Oldest(), len(c.store.Eras(0, 100)); oldest != 2600 || eras != 10 {
			t.Errorf("the node holds blocks from height %d, and %d era proofs", oldest, eras)
		}
	})
}

func TestATrustedCheckpointOutranksALongerChainFromOldKeys(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		honest, forged := w.chain(), w.chain()
		honest.Parent, forged.Parent, forged.Slot = nil, nil, 1
		honest.GrowFinal(600)
		w.serve(&server{Chain: forged.GrowFinal(900)})

		path := filepath.Join(t.TempDir(), "checkpoint.json")
		data, _ := json.Marshal(rest.Era{Era: 1, Proof: wire.MustMarshal(honest.Store.Eras(1, 1)[0])})
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := catchup.ReadTrusted(path, beacon.ID{}, nil, forged.Store); err == nil {
			t.Error("a store on the other chain took the checkpoint")
		}
		empty := consensustest.NewStore(t)
		trusted, err := catchup.ReadTrusted(path, beacon.ID{}, nil, empty)
		if err != nil {
			t.Fatal(err)
		}
		w.serve(&server{Chain: honest})
		c := w.join(empty, trusted)
		w.awaitLevel(c, honest)
		if c.store.Oldest() != 600 {
			t.Errorf("the node took blocks from height %d, before the checkpoint", c.store.Oldest())
		}
	})
}

func TestAFalseCheckpointIsRefusedAndItsSenderBanned(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Parent = nil
		chain.GrowFinal(1100)
		otherState := w.chain().GrowFinal(1).Status().Finalized.State
		liars := []*server{
			w.serve(&server{Chain: chain, claim: func(s *core.Status) { s.Finalized.State = otherState }}),
			w.serve(&server{Chain: chain, claim: func(s *core.Status) {
				proof := *s.Finalized.Proof
				proof.Finalization.Signature[0]++
				s.Finalized.Proof = &proof
			}}),
		}
		c := w.join(consensustest.NewStore(t), nil)
		for _, liar := range liars {
			p2ptest.Await(t, "the liar is banned", func() bool { return c.host.Banned(liar.host.ID()) })
		}
		if height := c.View().Finalized.Header.Height; height != 0 {
			t.Errorf("the node restarted at height %d", height)
		}
	})
}

func TestOneHonestPeerOutlastsStallersBoastersAndForgers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain().Grow(300)
		forged := w.chain().Grow(301)
		forged.Tip().Signature[0]++
		forged.Store.Save(core.Save{Blocks: forged.Blocks[300:]})

		staller := w.serve(&server{Chain: chain, stalls: true})
		w.serve(&server{Chain: w.chain().Grow(1), claim: func(s *core.Status) { s.Head.Height = 900 }})
		w.serve(&server{Chain: w.chain(), claim: func(s *core.Status) { s.Head.Height, s.Finalized.Header.Height = 1e9, 1e9 }})
		forger, honest := w.serve(&server{Chain: forged}), w.serve(&server{Chain: chain})
		c := w.join(consensustest.NewStore(t), nil)
		w.awaitLevel(c, chain)
		p2ptest.Await(t, "the forger is banned", func() bool { return c.host.Banned(forger.host.ID()) })
		if c.host.Banned(honest.host.ID()) || c.host.Banned(staller.host.ID()) {
			t.Error("a peer was banned without proof")
		}
	})
}

func TestAStallerAloneCannotKeepTheSurveyOpen(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		staller := w.serve(&server{Chain: w.chain().Grow(50), stalls: true})
		c := w.join(consensustest.NewStore(t), nil)
		p2ptest.Await(t, "the survey ends", func() bool {
			return staller.ranges.Load() > 0 && c.View().Syncing.Text == "no recent word from more than a third of the stake"
		})
	})
}

func TestRepeatingAnOldBlockDoesNotMakeAPeerTheFirstToBeAsked(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain := w.chain()
		chain.Slot = w.Core.Clock.SlotAt(uint64(time.Now().UnixMilli())) - 1
		block := chain.Grow(1).Tip()
		c := w.join(consensustest.NewStore(t), nil)
		for _, from := range []p2p.PeerID{"the relayer", "a stranger"} {
			if _, err := c.syncer.Gossiped(t.Context(), from, block); err != nil {
				t.Fatal(err)
			}
			if first := c.syncer.Relayer(); first != p2p.PeerID("the relayer") {
				t.Fatalf("after the block came from %s, another is asked first", string(from))
			}
		}
	})
}

func TestABlockThatIsAskedForByHashComesWithItsAncestorsOnlyIfTheyAreSmall(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for transfers, want := range map[int]int{0: 6, 600: 2, 2000: 1} {
			w := newWorld(t)
			chain := w.chain()
			chain.Alter = func(payload *ledger.Block) {
				payload.Body.Transfers, payload.Body.Outcomes = make([]ledger.Transfer, transfers), make([]ledger.Outcome, transfers)
				payload.CommitBody(make([]wire.Hash, transfers))
			}
			s := w.serve(&server{Chain: chain.Grow(6)})
			byHash := len(w.ask(&client{host: s.host}, &chain.Tip().Header)) - 1 // The last came by its height.
			if byHash != want {
				t.Errorf("with %d transfers in each, %d blocks came", transfers, byHash)
			}
		}
	})
}

func TestWhileFinalizedBlocksAreMissingABlockIsFetchedWithoutItsAncestors(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		w := newWorld(t)
		chain, c := w.chain().GrowFinal(8), w.join(consensustest.NewStore(t), nil)
		alone := func() bool { return c.syncer.AncestorsAbove() > chain.Tip().Header.Height }
		if err := c.Certified(t.Context(), &chain.Status().Finalized.Proof.Finalization); err != nil || !alone() {
			t.Errorf("with a gap, it asks for ancestors (%v)", err)
		}
		if err := c.Import(t.Context(), chain.Blocks, nil); err != nil || alone() {
			t.Errorf("with none, it asks for no ancestors (%v)", err)
		}
	})
}
