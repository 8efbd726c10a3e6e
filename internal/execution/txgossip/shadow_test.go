package txgossip

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// miner is a node with a chain, in which everyone has the same balance.
type miner struct {
	*node
	balance     atomic.Uint64
	includesAll atomic.Bool
	gone        atomic.Bool // Others no longer count it as a peer that has handed off.

	mu     sync.Mutex
	blocks [][]ledger.Transfer
}

func (m *miner) TipBalance(ledger.Address) ledger.Amount { return ledger.Amount(m.balance.Load()) }
func (m *miner) Includes(wire.Hash, uint64) bool         { return m.includesAll.Load() }

// newMiner returns an upgraded node, or a legacy one that takes those others to have handed off. Its host has not started.
func newMiner(t *testing.T, config p2p.Config, legacy bool, handedOff ...*miner) *miner {
	m := &miner{node: &node{host: p2ptest.New(t, config)}}
	m.balance.Store(balance)
	var err error
	resent := func(id wire.Hash, t *ledger.Transfer) { m.Resent(id, t) }
	if m.pool, err = mempool.Open(mempool.Config{TransfersMax: 200_000, FS: vfs.NewMem(), Dir: "pool", Resent: resent}, m); err != nil {
		t.Fatal(err)
	}
	m.Gossip = New(Config{
		Host: m.host, Pool: m.pool, Legacy: func() bool { return legacy }, NextProposalMs: m.proposalMs.Load, Mined: m.mined, MinedAt: m.minedAt,
		HandedOff: func() (ids []p2p.PeerID) {
			for _, peer := range handedOff {
				if m.host.Connected(peer.host.ID()) && !peer.gone.Load() {
					ids = append(ids, peer.host.ID())
				}
			}
			return ids
		},
	})
	p2ptest.Start(t, m.pool.Run)
	p2ptest.Start(t, m.Run)
	return m
}

func (m *miner) knowsOfHandoff() bool {
	m.shadow.mu.Lock()
	defer m.shadow.mu.Unlock()
	return len(m.shadow.handedOff) > 0
}

// lasting is like signed, but outlives the slowest run.
func lasting(amount int) (ledger.Transfer, wire.Hash) {
	transfer := ledger.Transfer{Amount: ledger.Amount(amount), Fee: 1, ExpiresAtMs: uint64(time.Now().Add(30 * time.Minute).UnixMilli())}
	id := transfer.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return transfer, id
}

func (m *miner) mine(transfers ...ledger.Transfer) {
	block := &ledger.Block{Body: ledger.Body{Transfers: transfers}}
	m.pool.HeadMoved(nil, []blocktree.Contents{{Block: block, IDs: block.Body.IDs(wire.Hash{})}})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocks = append(m.blocks, transfers)
}

func (m *miner) mined(count int, wanted func(ledger.Ref) bool) (transfers []ledger.Transfer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := len(m.blocks) - 1; i >= 0 && len(transfers) < count && wanted(ledger.Ref{Height: uint64(i + 1), Hash: wire.Hash{byte(i)}}); i-- {
		transfers = slices.Concat(m.blocks[i], transfers)
	}
	return transfers
}

func (m *miner) minedAt(height uint64) ([]ledger.Transfer, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.blocks[height-1], true
}

func TestATransferThatTheRealChainRefusedAtFirstReachesItFromAShadowBlock(t *testing.T) {
	for name, c := range map[string]struct{ mined, relayed bool }{
		"control": {}, "its own client's": {mined: true}, "a legacy neighbour's": {mined: true, relayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded := newMiner(t, p2ptest.Config(), false)
				upgraded.balance.Store(0) // The payer's funding has yet to reach the real chain.
				p2ptest.Start(t, upgraded.host.Run)
				legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
				p2ptest.Start(t, legacy.host.Run)
				p2ptest.Await(t, "it knows of the handoff", legacy.knowsOfHandoff)
				transfer, id := lasting(1)
				if c.relayed {
					if err := legacy.receive("neighbour", pushing(wire.MustMarshal(&transfer))); err != nil {
						t.Fatal(err)
					}
				} else {
					legacy.submit(t, transfer)
				}
				p2ptest.Await(t, "it is taken", func() bool { return legacy.pool.Has(id) })
				if time.Sleep(time.Second); c.mined {
					legacy.mine(transfer)
				}
				if time.Sleep(10 * time.Second); upgraded.pool.Has(id) {
					t.Fatal("it was not refused")
				}
				upgraded.balance.Store(balance)
				upgraded.mine()
				p2ptest.Await(t, "it is offered again", func() bool { return upgraded.pool.Has(id) })
			})
		})
	}
}

func TestALegacyNodeThatWasCutOffPassesOnMoreThanItsWelcomeHolds(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		upgraded := newMiner(t, p2ptest.Config(), false)
		p2ptest.Start(t, upgraded.host.Run)
		legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
		transfers := make([]ledger.Transfer, welcomeMax+100)
		for i := range transfers {
			transfers[i], _ = lasting(i + 1)
			legacy.submit(t, transfers[i])
		}
		time.Sleep(time.Second)
		legacy.mine(transfers...)
		p2ptest.Start(t, legacy.host.Run)
		p2ptest.Await(t, "all arrive", func() bool { return upgraded.pool.Len() == len(transfers) })
	})
}

func TestALegacyNodeOffersNeitherBeforeTheHandoffNorWhatCameFromTheRealChain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		upgraded := newMiner(t, p2ptest.Config(), false)
		p2ptest.Start(t, upgraded.host.Run)
		after, before := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded), newMiner(t, p2ptest.Config(upgraded.host), true)
		p2ptest.Start(t, after.host.Run)
		p2ptest.Await(t, "it knows of the handoff", after.knowsOfHandoff)
		transfers, ids := backlog(2)
		upgraded.submit(t, transfers[0])
		p2ptest.Await(t, "it has been relayed", func() bool { return after.pool.Has(ids[0]) })
		time.Sleep(2 * shadowEvery)
		p2ptest.Start(t, before.host.Run)
		after.mine(transfers...)
		before.mine(transfers...)
		holds := func(m *miner, id wire.Hash) bool { _, found := m.shadow.get(id); return found }
		p2ptest.Await(t, "it has read its block", func() bool { return holds(after, ids[1]) })
		if time.Sleep(2 * shadowEvery); holds(after, ids[0]) || holds(before, ids[1]) {
			t.Errorf("it holds the real chain's: %v; and another before the handoff: %v", holds(after, ids[0]), holds(before, ids[1]))
		}
		if after.shadow.forgetExpired(transfers[1].ExpiresAtMs + 1); holds(after, ids[1]) {
			t.Error("it holds one that has expired")
		}
	})
}

func TestALongIncludedTransferIsFetchedOnceUnlessAReorgUndoesIt(t *testing.T) {
	for name, left := range map[string]uint64{"its payer has money": balance, "its payer has none left": 0} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded := newMiner(t, p2ptest.Config(), false)
				upgraded.balance.Store(left)
				upgraded.includesAll.Store(true)
				p2ptest.Start(t, upgraded.host.Run)
				legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
				p2ptest.Start(t, legacy.host.Run)
				transfer, id := lasting(1)
				legacy.mine(transfer)
				came := func() (times float64) {
					for _, counter := range []prometheus.Counter{upgraded.count.duplicates, upgraded.count.refused} {
						alone := prometheus.NewRegistry()
						alone.MustRegister(counter)
						families, _ := alone.Gather()
						times += families[0].GetMetric()[0].GetCounter().GetValue()
					}
					return times
				}
				p2ptest.Await(t, "it is fetched", func() bool { return came() > 0 })
				if time.Sleep(20 * time.Second); came() != 1 {
					t.Errorf("it came %v times", came())
				}
				upgraded.includesAll.Store(false)
				upgraded.balance.Store(balance)
				upgraded.mine()
				p2ptest.Await(t, "it is fetched again", func() bool { return upgraded.pool.Has(id) })
			})
		})
	}
}

// afterLostRelay has a legacy node mine a transfer that came from an upgraded one, which then goes for good.
// It reports whether another upgraded node comes to have it.
func afterLostRelay(t *testing.T, beforeMining, afterMining step) (arrived bool) {
	p2ptest.Bubble(t, func(t *testing.T) {
		upgraded := newMiner(t, p2ptest.Config(), false)
		upgraded.balance.Store(0) // So it misses the first sending.
		p2ptest.Start(t, upgraded.host.Run)
		legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
		p2ptest.Start(t, legacy.host.Run)
		p2ptest.Await(t, "it knows of the handoff", legacy.knowsOfHandoff)
		transfer, id := lasting(1)
		if err := legacy.receive(upgraded.host.ID(), pushing(wire.MustMarshal(&transfer))); err != nil {
			t.Fatal(err)
		}
		p2ptest.Await(t, "it is taken", func() bool { return legacy.pool.Has(id) })
		time.Sleep(time.Second)
		beforeMining(t, legacy, transfer)
		legacy.mine(transfer)
		time.Sleep(3 * shadowEvery)
		afterMining(t, legacy, transfer)
		upgraded.balance.Store(balance)
		upgraded.mine()
		for i := 0; i < 30 && !arrived; i++ {
			time.Sleep(time.Second)
			arrived = upgraded.pool.Has(id)
		}
	})
	return arrived
}

type step func(*testing.T, *miner, ledger.Transfer)

func nothing(*testing.T, *miner, ledger.Transfer) {}

func TestALegacyNodePassesOnAClientsTransferThoughAnUpgradedPeerHadRelayedIt(t *testing.T) {
	resend := func(t *testing.T, legacy *miner, transfer ledger.Transfer) { legacy.submit(t, transfer) }
	for name, steps := range map[string][2]step{"while it waits": {resend, nothing}, "once it is mined": {nothing, resend}} {
		t.Run(name, func(t *testing.T) {
			if !afterLostRelay(t, steps[0], steps[1]) {
				t.Error("it is lost")
			}
		})
	}
}

func TestKnownIssueALegacyNodeDoesNotPassOnANeighboursTransferThatAnUpgradedPeerHadRelayed(t *testing.T) {
	var symptom error
	if !afterLostRelay(t, nothing, func(t *testing.T, legacy *miner, transfer ledger.Transfer) {
		if err := legacy.receive("neighbour", pushing(wire.MustMarshal(&transfer))); err != nil {
			t.Error(err)
		}
	}) {
		symptom = errors.New("the real chain never hears of it")
	}
	knownissue.Shows(t, symptom)
}

// buryNumbered buries one of a client's, and then many more.
func buryNumbered(count int, own bool) (s *shadow, first wire.Hash) {
	s = newShadow()
	for i := range 1 + count {
		b := new(buried)
		binary.LittleEndian.PutUint32(b.id[:], uint32(i))
		if b.encoded = b.id[:]; own || i == 0 {
			s.noteOwn(b.encoded)
		}
		s.bury(b)
	}
	return s, wire.Hash{}
}

func TestEveryBuriedTransferHasItsTurnInListsOfABoundedSize(t *testing.T) {
	const count = 30_000
	s, _ := buryNumbered(count, true)
	offered := map[wire.Hash]bool{}
	for second := range uint64(60) {
		ids := s.takeDue(1000 * second)
		if len(ids) > idsMax {
			t.Fatalf("%d were offered at once", len(ids))
		}
		for _, id := range ids {
			offered[id] = true
		}
	}
	if len(offered) != 1+count {
		t.Errorf("%d of %d were offered in a minute", len(offered), 1+count)
	}
}

// hopsWithin counts a buried transfer's offers. Each lets the real chain take one more of a row of payments that fund each other.
func hopsWithin(seconds uint64) (hops int) {
	s, _ := buryNumbered(0, true)
	for second := range seconds {
		hops += len(s.takeDue(1000 * second))
	}
	return hops
}

func TestABuriedTransferIsOfferedNoLessOftenAsItWaits(t *testing.T) {
	if first, all := hopsWithin(20), hopsWithin(300); all != 15*first || all < 60 {
		t.Errorf("%d offers in 20 s, and %d in five minutes", first, all)
	}
}

func TestKnownIssueALongRowOfDependentPaymentsOutlastsItsLifeAtALegacyNode(t *testing.T) {
	var symptom error
	if hopsWithin(300) < 150 {
		symptom = errors.New("the real chain could take one with each block, but is not offered them so often")
	}
	knownissue.Shows(t, symptom)
}

func TestOthersTransfersDoNotMakeALegacyNodeForgetItsClients(t *testing.T) {
	s, first := buryNumbered(buriedMax, false)
	if !slices.Contains(s.takeDue(0), first) || len(s.byID) > buriedMax {
		t.Errorf("its client's was not offered, or %d are too many", len(s.byID))
	}
}

// The real chain has the crowd already.
func TestALegacyNodeOffersATransferFromUnderMoreThanItKeepsInMemory(t *testing.T) {
	for name, c := range map[string]struct {
		blocks int
		cut    bool
	}{"control": {}, "it has forgotten it": {9, false}, "it has never read it": {9, true}} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded := newMiner(t, p2ptest.Config(), false)
				upgraded.balance.Store(0)
				p2ptest.Start(t, upgraded.host.Run)
				legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
				if !c.cut {
					p2ptest.Start(t, legacy.host.Run)
					p2ptest.Await(t, "it knows of the handoff", legacy.knowsOfHandoff)
				}
				transfer, id := lasting(1)
				legacy.mine(transfer)
				for block := range c.blocks {
					crowd := make([]ledger.Transfer, buriedMax/8)
					for i := range crowd {
						crowd[i] = ledger.Transfer{Amount: ledger.Amount(1 + block*len(crowd) + i), ExpiresAtMs: transfer.ExpiresAtMs}
					}
					upgraded.mine(crowd...)
					legacy.mine(crowd...)
					time.Sleep(shadowEvery)
				}
				if c.cut {
					p2ptest.Start(t, legacy.host.Run)
				}
				time.Sleep(10 * time.Second)
				upgraded.balance.Store(balance)
				upgraded.mine()
				seconds := 120
				if race.Detector { // It runs on the real clock then, and many times slower.
					seconds = 600
				}
				for i := 0; i < seconds && !upgraded.pool.Has(id); i++ {
					time.Sleep(time.Second)
				}
				if !upgraded.pool.Has(id) {
					t.Error("it is lost")
				}
			})
		})
	}
}

func TestALegacyNodePassesOnWhatAnUpgradedPeerRelayedOnceThatHasGone(t *testing.T) {
	for name, c := range map[string]struct{ goes, minedFirst bool }{
		"control": {false, true}, "while it waits": {true, false}, "once it is mined": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded, relayer := newMiner(t, p2ptest.Config(), false), newMiner(t, p2ptest.Config(), false)
				upgraded.balance.Store(0) // So it misses the first sending.
				p2ptest.Start(t, upgraded.host.Run)
				p2ptest.Start(t, relayer.host.Run)
				legacy := newMiner(t, p2ptest.Config(upgraded.host, relayer.host), true, upgraded, relayer)
				p2ptest.Start(t, legacy.host.Run)
				p2ptest.Await(t, "it has both", func() bool {
					legacy.shadow.mu.Lock()
					defer legacy.shadow.mu.Unlock()
					return len(legacy.shadow.handedOff) == 2
				})
				transfer, id := lasting(1)
				if err := legacy.receive(relayer.host.ID(), pushing(wire.MustMarshal(&transfer))); err != nil {
					t.Fatal(err)
				}
				p2ptest.Await(t, "it is taken", func() bool { return legacy.pool.Has(id) })
				if time.Sleep(time.Second); c.minedFirst {
					legacy.mine(transfer)
				}
				time.Sleep(3 * shadowEvery)
				relayer.gone.Store(c.goes)
				if time.Sleep(3 * shadowEvery); !c.minedFirst {
					legacy.mine(transfer)
				}
				upgraded.balance.Store(balance)
				upgraded.mine()
				if time.Sleep(30 * time.Second); upgraded.pool.Has(id) != c.goes {
					t.Errorf("the real chain has it: %t", !c.goes)
				}
			})
		})
	}
}

// The real chain has nearly all that a departed peer had relayed, and none of what a neighbour or a client sent.
func TestWhatADepartedPeerRelayedTakesNoTurnFromOtherTransfers(t *testing.T) {
	s := newShadow()
	neighbours, retried := buryOne(s, 0, false), buryOne(s, 1, true)
	for number := range uint64(30 * idsMax) {
		buryOne(s, 2+number, true)
	}
	s.bury(&buried{id: retried.id, encoded: retried.encoded, resent: true})
	for turn := range uint64(3) {
		ids := s.takeDue(turn * buriedDelayMs)
		if !slices.Contains(ids, neighbours.id) || !slices.Contains(ids, retried.id) || len(ids) != idsMax {
			t.Errorf("turn %d, of %d ids, has the neighbour's: %t, and the client's: %t", turn, len(ids), slices.Contains(ids, neighbours.id), slices.Contains(ids, retried.id))
		}
	}
}

// buryOne buries a neighbour's transfer, or one that a peer which has gone had relayed.
func buryOne(s *shadow, number uint64, relayed bool) *buried {
	b := &buried{encoded: binary.BigEndian.AppendUint64(nil, number)}
	if copy(b.id[:], b.encoded); relayed {
		s.setHandedOff([]p2p.PeerID{"gone"})
		s.noteRelayed("gone", b.encoded)
		s.setHandedOff(nil)
	}
	s.bury(b)
	return b
}

// The neighbours' transfers may all be final long since, which a legacy node cannot know.
func TestWhatADepartedPeerRelayedIsOfferedBesideAnyCrowd(t *testing.T) {
	s := newShadow()
	for number := range uint64(30 * idsMax) {
		buryOne(s, number, false)
	}
	if relayed := buryOne(s, 1<<40, true); !slices.Contains(s.takeDue(0), relayed.id) {
		t.Error("it is not offered")
	}
}

func TestKnownIssueALegacyNodeCannotOfferAVastCrowdWithinItsLife(t *testing.T) {
	const lifeSeconds = 60
	unoffered := func(count uint64) error {
		s, offered := newShadow(), map[wire.Hash]bool{}
		for number := range count {
			buryOne(s, number, false)
		}
		for second := range uint64(lifeSeconds) {
			for _, id := range s.takeDue(second * 1000) {
				offered[id] = true
			}
		}
		if uint64(len(offered)) < count {
			return fmt.Errorf("only %d of %d were offered before they expired", len(offered), count)
		}
		return nil
	}
	if err := unoffered(30_000); err != nil {
		t.Fatalf("control: %v", err)
	}
	knownissue.Shows(t, unoffered(70_000))
}

// What a peer has failed to deliver is the last that it relayed.
func TestADepartedPeersTransfersAreOfferedNewestFirst(t *testing.T) {
	s := newShadow()
	var stranded *buried
	for number := range uint64(29_000) {
		if b := buryOne(s, number, number >= 8000); number == 28_000 {
			stranded = b
		}
	}
	for second := range uint64(10) {
		if slices.Contains(s.takeDue(second*1000), stranded.id) {
			return
		}
	}
	t.Error("it waits for 20,000 older ones")
}

// Its first offer goes into a dead link. All the others are final, which a legacy node cannot know.
func TestKnownIssueADepartedPeersTransferWaitsAWholeRoundForItsSecondOffer(t *testing.T) {
	const lifeSeconds = 90
	offeredTwice := func(older uint64) error {
		s := newShadow()
		var stranded *buried
		for number := range 8000 + older + 1000 {
			if b := buryOne(s, number, number >= 8000); number == 8000+older {
				stranded = b
			}
		}
		offers := 0
		for second := range uint64(lifeSeconds) {
			if slices.Contains(s.takeDue(second*1000), stranded.id) {
				offers++
			}
		}
		if offers < 2 {
			return fmt.Errorf("it had %d offers before it expired", offers)
		}
		return nil
	}
	if err := offeredTwice(2000); err != nil {
		t.Fatalf("control: %v", err)
	}
	knownissue.Shows(t, offeredTwice(20_000))
}
