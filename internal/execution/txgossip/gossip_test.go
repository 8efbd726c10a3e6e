package txgossip

import (
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// richLedger gives every account the same balance.
type richLedger struct{}

const balance = 1 << 40

func (richLedger) TipBalances(payers []ledger.Address, _ bool) []ledger.Amount {
	return slices.Repeat([]ledger.Amount{balance}, len(payers))
}

func (richLedger) Inclusions(count int, _ func(int) (wire.Hash, uint64)) []query.Inclusion {
	return make([]query.Inclusion, count)
}

func (richLedger) FinalTimeMs() uint64 { return 0 }

type node struct {
	*Gossip
	host *p2p.Host
	pool *mempool.Pool

	proposalMs      atomic.Uint64
	outboxed        atomic.Int64
	hubs            atomic.Value // An [engineapi.Hubs].
	isBehind        atomic.Bool
	isSyncing       atomic.Bool
	isSlow, atBlock atomic.Bool
}

// countingPool notes how many transfers the gossip has taken to send.
type countingPool struct {
	*mempool.Pool
	outboxed *atomic.Int64
}

func (p countingPool) TakeOutbox() []ledger.Transfer {
	transfers := p.Pool.TakeOutbox()
	p.outboxed.Add(int64(len(transfers)))
	return transfers
}

// newNode returns a node that relays, but whose host has not started.
func newNode(t *testing.T, config p2p.Config, legacy bool) *node {
	t.Helper()
	return newNodeOn(t, vfs.NewMem(), config, legacy)
}

func newNodeOn(t *testing.T, fs vfs.FS, config p2p.Config, legacy bool) *node {
	t.Helper()
	p, err := mempool.Open(mempool.Config{TransfersMax: 10_000, FS: fs, Dir: "pool"}, richLedger{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.Close() })
	host := p2ptest.New(t, config)
	n := &node{host: host, pool: p}
	n.Gossip = New(Config{
		Host: host, Pool: countingPool{p, &n.outboxed}, NextProposalMs: n.proposalMs.Load,
		Hubs: func() engineapi.Hubs {
			hubs, _ := n.hubs.Load().(engineapi.Hubs)
			return hubs
		},
		Slow: n.isSlow.Load, AtBlock: n.atBlock.Load, AtHead: func() bool { return !n.isSyncing.Load() },
		Behind: n.isBehind.Load, Shadowed: func() (bool, []p2p.PeerID) { return legacy, nil }, Mined: func(wire.Hash) *ledger.Transfer { return nil },
	})
	p2ptest.Start(t, p.Run)
	p2ptest.Start(t, n.Run)
	return n
}

func startNode(t *testing.T, config p2p.Config) *node {
	t.Helper()
	n := newNode(t, config, false)
	p2ptest.Start(t, n.host.Run)
	return n
}

func signed(amount int) (ledger.Transfer, wire.Hash) {
	transfer := ledger.Transfer{Amount: ledger.Amount(amount), Fee: 1, ExpiresAtMs: uint64(time.Now().Add(time.Minute).UnixMilli())}
	id := transfer.Sign(wire.Hash{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return transfer, id
}

func (n *node) submit(t *testing.T, transfer ledger.Transfer) {
	t.Helper()
	checked, errs := n.pool.CheckAll([]*ledger.Transfer{&transfer})
	if errs[0] == nil {
		errs = n.pool.SubmitAll(0, checked)
	}
	if errs[0] != nil {
		t.Fatal(errs[0])
	}
}

func pushing(encoded []byte) []byte {
	return (&plumtree.Message{Pushes: []plumtree.Push{{Encoded: encoded}}}).Encode()
}

func TestTransfersTakenAnywhereReachEveryPool(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var nodes []*node
		for i := range 10 {
			config := p2ptest.Config()
			if config.PeersTarget = 4; i > 0 {
				config.BootNodes = []string{nodes[i-1].host.Address()}
			}
			n := startNode(t, config)
			p2ptest.Await(t, "the node has joined", func() bool { return i == 0 || len(n.host.Peers()) > 0 })
			nodes = append(nodes, n)
		}
		for i := range 300 {
			transfer, _ := signed(i + 1)
			nodes[i%len(nodes)].submit(t, transfer)
		}
		for _, n := range nodes {
			p2ptest.Await(t, "every pool has every transfer", func() bool { return n.pool.Len() == 300 })
		}
	})
}

func TestAWellConnectedNodeIsFedByOnlySomeOfItsPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		hub := startNode(t, p2ptest.Config())
		var spokes []*node
		for range plumtree.DefaultPolicy().Upstreams + 3 {
			spokes = append(spokes, startNode(t, p2ptest.Config(hub.host)))
		}
		p2ptest.Await(t, "all but the upstream peers are quiet", func() bool {
			quiet := slices.DeleteFunc(slices.Clone(spokes), func(n *node) bool {
				n.mu.Lock()
				defer n.mu.Unlock()
				return !n.sender(hub.host.ID()).asksQuiet
			})
			return len(quiet) == 3
		})
	})
}

func TestAForgedCopyBansItsSenderAndDoesNotShutOutTheRealOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		victim := startNode(t, p2ptest.Config())
		forger, honest := startNode(t, p2ptest.Config(victim.host)), startNode(t, p2ptest.Config(victim.host))
		p2ptest.Await(t, "both have joined", func() bool { return len(victim.host.Peers()) == 2 })
		transfer, id := signed(1)
		forged := transfer
		forged.Signature[0] ^= 1
		forger.stream.Send(victim.host.ID(), pushing(wire.MustMarshal(&forged)))
		p2ptest.Await(t, "the forger is banned", func() bool { return victim.host.Banned(forger.host.ID()) })
		if victim.pool.Has(id) {
			t.Fatal("the pool took a forgery")
		}
		honest.submit(t, transfer)
		p2ptest.Await(t, "the real transfer arrives", func() bool { return victim.pool.Has(id) })
		if victim.host.Banned(honest.host.ID()) {
			t.Fatal("an honest peer was banned")
		}
	})
}

func TestWhatWasTakenWhileCutOffIsSentOnReconnecting(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		for name, legacy := range map[string]bool{"waiting in the pool": false, "buried in a shadow block": true} {
			upgraded := startNode(t, p2ptest.Config())
			alone := newNode(t, p2ptest.Config(upgraded.host), legacy)
			transfer, id := signed(1)
			alone.submit(t, transfer)
			p2ptest.Await(t, "it has been sent to nobody", func() bool { return alone.outboxed.Load() > 0 })
			if legacy {
				mined := &ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{transfer}}}
				alone.pool.HeadMoved(nil, []blocktree.Contents{{Block: mined, IDs: mined.Body.IDs(wire.Hash{})}})
			}
			p2ptest.Start(t, alone.host.Run)
			p2ptest.Await(t, "a transfer "+name+" arrives", func() bool { return upgraded.pool.Has(id) })
		}
	})
}

func TestALegacyNodeSendsWhatItTookBeforeARestartThoughItMinesItFirst(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		transfer, id := signed(1)
		first := newNodeOn(t, fs, p2ptest.Config(), true)
		if first.submit(t, transfer); first.pool.Sync(id) != nil {
			t.Fatal("it was not synced")
		}

		upgraded := startNode(t, p2ptest.Config())
		restarted := newNodeOn(t, fs.CrashClone(vfs.CrashCloneCfg{}), p2ptest.Config(upgraded.host), true)
		mined := &ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{transfer}}}
		restarted.pool.HeadMoved(nil, []blocktree.Contents{{Block: mined, IDs: mined.Body.IDs(wire.Hash{})}})
		p2ptest.Start(t, restarted.host.Run)
		p2ptest.Await(t, "the buried transfer arrives", func() bool { return upgraded.pool.Has(id) })
	})
}

func TestASenderOfUselessTransfersIsNotHeardWhileOthersAre(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNode(t, p2ptest.Config(), false)
		deliver := func(from p2p.PeerID, encoded []byte) {
			if err := n.receive(from, pushing(encoded)); err != nil {
				t.Fatal(err)
			}
		}
		n.mu.Lock()
		waste := n.sender("spammer").waste
		waste.SetLimit(0.001)
		n.mu.Unlock()
		const allowed = 32_768 // Not wasteBurst, so that nobody widens the allowance unnoticed.
		for amount := range allowed + 1 {
			deliver("spammer", wire.MustMarshal(&ledger.Transfer{Amount: ledger.Amount(amount + 1), ExpiresAtMs: 1}))
		}
		p2ptest.Await(t, "its allowance is spent", func() bool { return waste.Tokens() < 0 })
		unheard, unheardID := signed(1)
		heard, heardID := signed(2)
		deliver("spammer", wire.MustMarshal(&unheard))
		deliver("honest", wire.MustMarshal(&heard))
		p2ptest.Await(t, "the honest one is taken", func() bool { return n.pool.Has(heardID) })
		if n.pool.Has(unheardID) {
			t.Fatal("the spammer was heard")
		}
	})
}

func TestATransferThatIsOnlyAnnouncedIsPulled(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		transfer, id := signed(1)
		encoded := wire.MustMarshal(&transfer)
		feeder := p2ptest.New(t, p2ptest.Config(n.host))
		var stream *p2p.Stream
		stream = feeder.Stream(p2p.StreamConfig{
			Name: streamName, MessageBytesMax: plumtree.MessageBytesMax,
			Handle: func(from p2p.PeerID, message []byte) error {
				m, err := plumtree.Decode(message)
				if err == nil && slices.Contains(m.Pulled, plumtree.KeyOf(encoded)) {
					stream.Send(from, pushing(encoded))
				} else {
					stream.Send(from, (&plumtree.Message{Announced: []plumtree.Key{plumtree.KeyOf(encoded)}}).Encode())
				}
				return err
			},
		})
		p2ptest.Start(t, feeder.Run)
		p2ptest.Await(t, "the pool has the transfer", func() bool { return n.pool.Has(id) })
	})
}

func TestTheLargestTransferCanBePushed(t *testing.T) {
	if _, err := plumtree.Decode(pushing(wire.MustMarshal(&ledger.Transfer{Memo: make([]byte, ledger.MemoBytesMax)}))); err != nil {
		t.Fatal(err)
	}
}

func TestTheLargestBundleCanBePushed(t *testing.T) {
	if _, err := plumtree.Decode(pushing(make([]byte, ledger.BundleBytesMax))); err != nil {
		t.Fatal(err)
	}
}

func TestAPeerIsNotSilencedForTransfersThatCameTooNearTheirExpiryOnTheWay(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNode(t, p2ptest.Config(), false)
		deliver := func(transfer ledger.Transfer) {
			if err := n.receive("honest", pushing(wire.MustMarshal(&transfer))); err != nil {
				t.Fatal(err)
			}
		}
		n.mu.Lock()
		waste := n.sender("honest").waste
		waste.SetLimit(0.001)
		n.mu.Unlock()
		dying, _ := signed(1)
		dying.ExpiresAtMs = uint64(time.Now().Add(4 * time.Second).UnixMilli())
		deliver(dying)
		lasting, id := signed(2)
		deliver(lasting)
		p2ptest.Await(t, "the second is taken", func() bool { return n.pool.Has(id) })
		n.Flush()
		if spent := wasteBurst - waste.Tokens(); spent > 0.5 || n.pool.Len() != 1 {
			t.Fatalf("it was charged %.0f, and %d transfers wait", spent, n.pool.Len())
		}
	})
}

// Each node takes what the payer gives it, and so has no room in the payer's balance for what the other relays.
func TestAPayerWhoGivesEachNodeOtherTransfersSilencesNeither(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const each = 16
		first := startNode(t, p2ptest.Config())
		nodes := []*node{first, startNode(t, p2ptest.Config(first.host))}
		amount := 0
		wantCrossing := func() {
			for i, n := range nodes {
				amount++
				transfer, id := signed(amount)
				n.submit(t, transfer)
				p2ptest.Await(t, "an honest transfer crosses", func() bool { return nodes[1-i].pool.Has(id) })
			}
		}
		wantCrossing()
		for i, n := range nodes {
			n.mu.Lock()
			waste := n.sender(nodes[1-i].host.ID()).waste
			waste.SetLimit(0.001)
			waste.ReserveN(time.Now(), wasteBurst-each/2)
			n.mu.Unlock()
		}
		hostile := ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, ed25519.SeedSize))
		var sets [2][]*mempool.Checked
		for i := range 2 * each {
			transfer, _ := signed(i + 1)
			transfer.Fee = balance / each
			transfer.Sign(wire.Hash{}, hostile)
			checked, errs := first.pool.CheckAll([]*ledger.Transfer{&transfer})
			if errs[0] != nil {
				t.Fatal(errs[0])
			}
			sets[i%2] = append(sets[i%2], checked[0])
		}
		for i, n := range nodes {
			n.pool.SubmitAll(0, sets[i])
		}
		wantCrossing() // By its end each node has refused the other's set.
		wantCrossing()
	})
}

func TestOnlyASlowNodesBeatsWaitForABlockAndNotForEver(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		sender := startNode(t, p2ptest.Config())
		receiver := startNode(t, p2ptest.Config(sender.host))
		p2ptest.Await(t, "they have joined", func() bool { return len(sender.host.Peers()) == 1 })
		amount := 0
		trip := func() time.Duration {
			amount++
			transfer, id := signed(amount)
			began := time.Now()
			sender.submit(t, transfer)
			p2ptest.Await(t, "it arrives", func() bool { return receiver.pool.Has(id) })
			return time.Since(began)
		}
		trip()
		for _, c := range []struct{ slow, atBlock bool }{{false, true}, {true, false}, {true, true}} {
			sender.isSlow.Store(c.slow)
			sender.atBlock.Store(c.atBlock)
			trip()
			if took := trip(); (took > givesWayMax*3/4) != (c.slow && c.atBlock) || took > 2*givesWayMax {
				t.Errorf("%+v: it took %s", c, took)
			}
		}
	})
}
