package relay

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/pool"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

type richLedger struct{}

func (richLedger) TipBalance(ledger.Address) ledger.Amount { return 1 << 40 }
func (richLedger) Includes(wire.Hash, uint64) bool         { return false }

type node struct {
	*Relay
	host *p2p.Host
	pool *pool.Pool

	proposalMs atomic.Uint64
}

// newNode returns a node that relays, but whose host has not started.
func newNode(t *testing.T, config p2p.Config, legacy bool) *node {
	t.Helper()
	p, err := pool.Open(pool.Config{TransfersMax: 10_000, FS: vfs.NewMem(), Dir: "pool"}, richLedger{})
	if err != nil {
		t.Fatal(err)
	}
	host := p2ptest.New(t, config)
	n := &node{host: host, pool: p}
	n.Relay = New(Config{Host: host, Pool: p, Legacy: func() bool { return legacy }, NextProposalMs: n.proposalMs.Load})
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
	checked, err := n.pool.Check(&transfer)
	if err == nil {
		err = n.pool.Submit(checked)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestTransfersTakenAnywhereReachEveryPool(t *testing.T) {
	t.Parallel()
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
}

func TestAWellConnectedNodeIsFedByOnlySomeOfItsPeers(t *testing.T) {
	t.Parallel()
	hub := startNode(t, p2ptest.Config())
	var spokes []*node
	for range feedersMax + 3 {
		spokes = append(spokes, startNode(t, p2ptest.Config(hub.host)))
	}
	p2ptest.Await(t, "all but the feeders are quiet", func() bool {
		quiet := slices.DeleteFunc(slices.Clone(spokes), func(n *node) bool {
			n.mu.Lock()
			defer n.mu.Unlock()
			return !n.sender(hub.host.ID()).asksQuiet
		})
		return len(quiet) == 3
	})
}

func TestAForgedCopyBansItsSenderAndDoesNotShutOutTheRealOne(t *testing.T) {
	t.Parallel()
	victim := startNode(t, p2ptest.Config())
	forger, honest := startNode(t, p2ptest.Config(victim.host)), startNode(t, p2ptest.Config(victim.host))
	p2ptest.Await(t, "both have joined", func() bool { return len(victim.host.Peers()) == 2 })
	transfer, id := signed(1)
	forged := transfer
	forged.Signature[0] ^= 1
	forger.stream.Send(victim.host.ID(), (&batch{Transfers: [][]byte{wire.MustMarshal(&forged)}}).encode())
	p2ptest.Await(t, "the forger is banned", func() bool { return victim.host.Banned(forger.host.ID()) })
	if victim.pool.Has(id) {
		t.Fatal("the pool took a forgery")
	}
	honest.submit(t, transfer)
	p2ptest.Await(t, "the real transfer arrives", func() bool { return victim.pool.Has(id) })
	if victim.host.Banned(honest.host.ID()) {
		t.Fatal("an honest peer was banned")
	}
}

func TestWhatWasTakenWhileCutOffIsSentOnReconnecting(t *testing.T) {
	t.Parallel()
	for name, legacy := range map[string]bool{"waiting in the pool": false, "buried in a shadow block": true} {
		upgraded := startNode(t, p2ptest.Config())
		alone := newNode(t, p2ptest.Config(upgraded.host), legacy)
		transfer, id := signed(1)
		alone.submit(t, transfer)
		p2ptest.Await(t, "it has been sent to nobody", func() bool {
			alone.mu.Lock()
			defer alone.mu.Unlock()
			return len(alone.seen.current)+len(alone.seen.previous) > 0
		})
		if legacy {
			mined := &ledger.Block{Body: ledger.Body{Transfers: []ledger.Transfer{transfer}}}
			alone.pool.HeadMoved(nil, []chain.Contents{{Block: mined, IDs: mined.Body.IDs(wire.Hash{})}})
		}
		p2ptest.Start(t, alone.host.Run)
		p2ptest.Await(t, "a transfer "+name+" arrives", func() bool { return upgraded.pool.Has(id) })
	}
}

func TestASenderOfUselessTransfersIsNotHeardWhileOthersAre(t *testing.T) {
	t.Parallel()
	n := newNode(t, p2ptest.Config(), false)
	deliver := func(from p2p.PeerID, transfers ...[]byte) {
		if err := n.receive(from, (&batch{Transfers: transfers}).encode()); err != nil {
			t.Fatal(err)
		}
	}
	n.mu.Lock()
	waste := n.sender("spammer").waste
	waste.SetLimit(0.001)
	n.mu.Unlock()
	for amount := range wasteBurst/wasteOfRefused + 1 {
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
}

func TestTheLargestBatchFitsAMessage(t *testing.T) {
	largest := wire.MustMarshal(&ledger.Transfer{Memo: make([]byte, ledger.MemoBytesMax)})
	if size := len((&batch{Transfers: slices.Repeat([][]byte{largest}, batchTransfersMax)}).encode()); size > batchBytesMax {
		t.Fatalf("it takes %d bytes", size)
	}
}

func FuzzDecodeBatch(f *testing.F) {
	transfer, _ := signed(1)
	f.Add((&batch{Quiet: true, Transfers: [][]byte{wire.MustMarshal(&transfer), nil}}).encode())
	f.Fuzz(func(t *testing.T, message []byte) {
		if b, err := decodeBatch(message); err == nil && !bytes.Equal(b.encode(), message) {
			t.Fatalf("%x decodes to %+v, which encodes otherwise", message, b)
		}
	})
}
