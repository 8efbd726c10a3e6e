package txgossip

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// miner is a node with a chain, in which all whom it has not paid have the same balance.
type miner struct {
	*node
	balance     atomic.Uint64
	includesAll atomic.Bool
	gone        atomic.Bool // Others no longer count it as a peer that has handed off.

	mu    sync.Mutex
	chain map[wire.Hash]*ledger.Transfer
	paid  map[ledger.Address]bool
}

func (m *miner) TipBalances(payers []ledger.Address, _ bool) (balances []ledger.Amount) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, address := range payers {
		if balances = append(balances, ledger.Amount(m.balance.Load())); m.paid[address] {
			balances[i] = balance
		}
	}
	return balances
}

func (m *miner) Inclusions(count int, transfer func(int) (wire.Hash, uint64)) []query.Inclusion {
	found := make([]query.Inclusion, count)
	for i := range found {
		if id, _ := transfer(i); m.includesAll.Load() || m.mined(id) != nil {
			found[i].Height = 1
		}
	}
	return found
}

func (m *miner) FinalTimeMs() uint64 { return 0 }

// newMiner returns an upgraded node, or a legacy one that takes those others to have handed off. Its host has not started.
func newMiner(t *testing.T, config p2p.Config, legacy bool, handedOff ...*miner) *miner {
	m := &miner{node: &node{host: p2ptest.New(t, config)}, chain: map[wire.Hash]*ledger.Transfer{}, paid: map[ledger.Address]bool{}}
	m.balance.Store(balance)
	var err error
	if m.pool, err = mempool.Open(mempool.Config{TransfersMax: 200_000, FS: vfs.NewMem(), Dir: "pool"}, m); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = m.pool.Close() })
	m.Gossip = New(Config{
		Host: m.host, Pool: m.pool, NextProposalMs: m.proposalMs.Load, Mined: m.mined, Behind: m.isBehind.Load,
		Shadowed: func() (_ bool, ids []p2p.PeerID) {
			for _, peer := range handedOff {
				if m.host.Connected(peer.host.ID()) && !peer.gone.Load() {
					ids = append(ids, peer.host.ID())
				}
			}
			return legacy, ids
		},
	})
	p2ptest.Start(t, m.pool.Run)
	p2ptest.Start(t, m.Run)
	return m
}

func (m *miner) knowsOfHandoff() bool {
	_, handedOff := m.shadowed()
	return len(handedOff) > 0
}

// lasting is like signed, but outlives the slowest run.
func lasting(amount int) (ledger.Transfer, wire.Hash) {
	transfer := ledger.Transfer{Amount: ledger.Amount(amount), Fee: 1, ExpiresAtMs: uint64(time.Now().Add(30 * time.Minute).UnixMilli())}
	id := transfer.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return transfer, id
}

func (m *miner) mine(transfers ...ledger.Transfer) {
	block := &ledger.Block{Body: ledger.Body{Transfers: transfers}}
	ids := block.Body.IDs(wire.Hash{})
	m.mu.Lock()
	for i, id := range ids {
		m.chain[id], m.paid[transfers[i].Payee] = &transfers[i], true
	}
	m.mu.Unlock()
	m.pool.HeadMoved(nil, []blocktree.Contents{{Block: block, IDs: ids}})
}

// mineOwn has a client send the transfers once they are mined, so that none is pushed.
func (m *miner) mineOwn(t *testing.T, transfers ...ledger.Transfer) {
	for some := range slices.Chunk(transfers, ledger.TransfersMax) {
		m.mine(some...)
		for _, transfer := range some {
			m.submit(t, transfer)
		}
	}
}

func (m *miner) mined(id wire.Hash) *ledger.Transfer {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.chain[id]
}

// pair returns an upgraded node, and a legacy one that has joined it.
func pair(t *testing.T) (upgraded, legacy *miner) {
	upgraded = newMiner(t, p2ptest.Config(), false)
	p2ptest.Start(t, upgraded.host.Run)
	legacy = newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
	p2ptest.Start(t, legacy.host.Run)
	p2ptest.Await(t, "it knows of the handoff", legacy.knowsOfHandoff)
	return upgraded, legacy
}

// neighbour returns a legacy node whose only peer is the other.
func neighbour(t *testing.T, upgraded, legacy *miner) *miner {
	m := newMiner(t, p2ptest.Config(legacy.host), true)
	m.host.Ban(upgraded.host.ID(), errors.New("it is out of reach"))
	p2ptest.Start(t, m.host.Run)
	p2ptest.Await(t, "it has joined", func() bool { return len(m.host.Peers()) == 1 })
	t.Cleanup(func() {
		if m.host.Connected(upgraded.host.ID()) {
			t.Error("it has found the upgraded node")
		}
	})
	return m
}

// crowd returns transfers that only a block can vouch for.
func crowd(count int) []ledger.Transfer {
	model, _ := lasting(1)
	transfers := slices.Repeat([]ledger.Transfer{model}, count)
	for i := range transfers {
		transfers[i].Amount += ledger.Amount(1 + i)
	}
	return transfers
}

func wantWithin(t *testing.T, seconds int, m *miner, id wire.Hash) {
	t.Helper()
	for ; !m.pool.Has(id); seconds-- {
		if time.Sleep(time.Second); seconds == 0 {
			t.Fatal("the real chain never hears of it")
		}
	}
}

func TestATransferThatTheRealChainRefusedAtFirstReachesItFromAShadowBlock(t *testing.T) {
	for name, c := range map[string]struct{ mined, relayed bool }{
		"control": {}, "its own client's": {mined: true}, "a legacy neighbour's": {mined: true, relayed: true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded, legacy := pair(t)
				upgraded.balance.Store(0) // The payer's funding has yet to reach the real chain.
				transfer, id := lasting(1)
				if c.relayed {
					first := neighbour(t, upgraded, legacy)
					first.submit(t, transfer)
					first.mine(transfer)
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

func TestALegacyNodeThatWasCutOffPassesOnAllThatItTook(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		upgraded := newMiner(t, p2ptest.Config(), false)
		p2ptest.Start(t, upgraded.host.Run)
		legacy := newMiner(t, p2ptest.Config(upgraded.host), true, upgraded)
		transfers := make([]ledger.Transfer, 8292)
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

func TestMinedTransfersAreOfferedNeitherBeforeTheHandoffNorIfTheyCameFromPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		upgraded, after := pair(t)
		before := newMiner(t, p2ptest.Config(upgraded.host), false)
		p2ptest.Start(t, before.host.Run)
		transfers, ids := backlog(3)
		before.mineOwn(t, transfers[0])
		after.mine(transfers[1])
		after.mineOwn(t, transfers[2])
		if time.Sleep(25 * time.Second); !upgraded.pool.Has(ids[2]) || upgraded.pool.Len() != 1 {
			t.Errorf("the real chain has %d", upgraded.pool.Len())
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
				legacy.mineOwn(t, transfer)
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

// The transfer comes first from an upgraded node, which does not pass it on.
func TestALegacyNodePassesOnATransferThoughAnUpgradedPeerHadRelayedIt(t *testing.T) {
	for name, c := range map[string]struct{ mined, neighbours bool }{
		"a client's, while it waits": {}, "a client's, once it is mined": {mined: true}, "a neighbour's": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded, legacy := pair(t)
				upgraded.balance.Store(0) // So it misses the first sending.
				transfer, id := lasting(1)
				if err := legacy.receive(upgraded.host.ID(), pushing(wire.MustMarshal(&transfer))); err != nil {
					t.Fatal(err)
				}
				p2ptest.Await(t, "it is taken", func() bool { return legacy.pool.Has(id) })
				asked := legacy
				if c.neighbours {
					asked = neighbour(t, upgraded, legacy)
				}
				if c.mined {
					asked.mine(transfer)
				}
				asked.submit(t, transfer)
				legacy.mine(transfer)
				time.Sleep(3 * time.Second)
				upgraded.balance.Store(balance)
				upgraded.mine()
				wantWithin(t, 30, upgraded, id)
			})
		})
	}
}

// No payer has the fee until the one before it has paid, so the real chain can take one with each block at best.
func TestARowOfDependentPaymentsGoesFromALegacyNodeAtOneABlock(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		row, spareBlocks := make([]ledger.Transfer, 145), 5
		if race.Detector {
			row = row[:10]
		}
		key := func(i int) ed25519.PrivateKey {
			return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		}
		for i := range row {
			row[i], _ = lasting(1)
			row[i].Payee = ledger.AddressOf(key(i + 1))
			row[i].Sign(wire.Hash{}, key(i))
		}
		upgraded, legacy := pair(t)
		upgraded.balance.Store(0)
		upgraded.mine(ledger.Transfer{Payee: row[0].Payer})
		legacy.mineOwn(t, row...)
		paid := 0
		for range len(row) + spareBlocks {
			time.Sleep(2 * time.Second)
			var block []ledger.Transfer
			for _, transfer := range upgraded.pool.All() {
				block, paid = append(block, *transfer), paid+1
			}
			upgraded.mine(block...)
		}
		if paid != len(row) {
			t.Errorf("%d of %d were paid", paid, len(row))
		}
	})
}

// The real chain has the crowd already, which a legacy node cannot know. All are of one payer.
func TestALegacyNodeOffersAVastCrowdWithinItsLife(t *testing.T) {
	for count, lifeSeconds := range map[int]int{70_000: 60, 147_456: 120} {
		t.Run(strconv.Itoa(count), func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				upgraded, legacy := pair(t)
				transfer, id := lasting(1)
				others := crowd(count)
				upgraded.mine(others...)
				for some := range slices.Chunk(others, idsMax) { // It has been offered the oldest before, and remembers them.
					upgraded.balance.Store(0)
					upgraded.pool.AddRemote(some)
				}
				upgraded.balance.Store(balance)
				upgraded.mine()
				legacy.mineOwn(t, append(others, transfer)...)
				wantWithin(t, lifeSeconds, upgraded, id)
			})
		})
	}
}

// An upgraded node's only peer is a legacy one, which mines all that it is given and then goes. The first offers are in vain.
func TestATransferThatOnlyADepartedLegacyPeerHadHeardOfComesFromItsOwnNode(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		origin, legacy := pair(t)
		others := crowd(29_000)
		origin.mineOwn(t, others[8000:]...)
		origin.mine(others[:8000]...)
		legacy.mineOwn(t, others[:8000]...)
		transfer, id := lasting(1)
		origin.submit(t, transfer)
		p2ptest.Await(t, "it is relayed", func() bool { return legacy.pool.Has(id) })
		legacy.mine(transfer)
		origin.gone.Store(true)
		time.Sleep(20 * time.Second)
		upgraded := newMiner(t, p2ptest.Config(origin.host), false)
		upgraded.mine(others...)
		p2ptest.Start(t, upgraded.host.Run)
		wantWithin(t, 25, upgraded, id)
	})
}
