package chain_test

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/blocktree"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/builder"
	"github.com/larchmont-pay/larchmont/internal/execution/chain/query"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/execution/mempool"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// crowdOf returns unsigned transfers to accounts that no other has paid.
func crowdOf(net *chaintest.Network, parent *ledger.Block, count int) []ledger.Transfer {
	crowd, hash := make([]ledger.Transfer, count), parent.Header.Hash()
	for i := range crowd {
		payee := ledger.Address(wire.Sum("payee", hash[:], binary.BigEndian.AppendUint64(nil, uint64(i))))
		crowd[i] = ledger.Transfer{Payer: net.Address(i % chaintest.Payers), Payee: payee, Amount: 1, Fee: 1, ExpiresAtMs: parent.Header.TimeMs + 30*minuteMs}
	}
	return crowd
}

func TestTheFirstPayloadIsBuiltWhileARivalTerminalBlockIsStuckInItsTurn(t *testing.T) {
	disk := &stall{reached: make(chan struct{}), released: make(chan struct{})}
	disk.FS = errorfs.Wrap(vfs.NewMem(), disk)
	net := chaintest.NewNetwork(t)
	node, err := net.Open(disk, chaintest.ThresholdAt(1), vouch)
	check(t, err)
	maker := net.Node(chaintest.ThresholdAt(1), vouch)
	terminal, rival := node.Mine(node.GenesisBlock()), maker.Mine(maker.GenesisBlock())
	maker.Take(terminal)
	transition := maker.Propose(rival) // It is synced in its turn.
	node.Take(rival)
	check(t, node.DB.Sync())
	request := payloadOn(terminal, crowdOf(net, terminal, 10))
	var first *ledger.Block
	disk.during(t, errorfs.OpFileWrite, func() { node.Take(transition) }, func() { first, err = node.Build(request) })
	if check(t, err); len(first.Body.Transfers) != 10 {
		t.Fatalf("it took %d transfers", len(first.Body.Transfers))
	}
	maker.Take(first)
}

func TestABlockIsImportedWhileATemplateIsBeingFilled(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, maker := net.Node(nil), net.Node(nil)
	block := maker.Mine(maker.GenesisBlock())
	_, err := node.Build(builder.Request{
		Kind: ledger.KindWork, Parent: block.Header.Parent,
		Waiting: func(func(wire.Hash, *ledger.Transfer) bool) { node.Take(block) },
	})
	check(t, err)
	node.WantHead(block)
}

func TestALargeRivalTerminalBlockAfterTheFirstPayloadIsExecutedOnlyOnceAPayloadExtendsIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, maker := net.Node(chaintest.ThresholdAt(1), vouch), net.Node(chaintest.ThresholdAt(1), vouch)
	genesis := node.GenesisBlock()
	timely, late := maker.Mine(genesis, crowdOf(net, genesis, 100)...), maker.Mine(genesis, crowdOf(net, genesis, 200)...)
	terminal := node.Mine(genesis)
	node.Take(timely)
	node.MustFollow(node.Propose(terminal), nil)
	if node.Take(late); len(node.Terminals()) != 2 || node.Block(timely.Header.Hash()) == nil || node.Stored(late.Header.Hash()) == nil {
		t.Fatalf("it has executed %d terminal blocks", len(node.Terminals()))
	}
	transition := maker.Propose(late)
	node.Take(transition)
	node.MustFollow(transition, transition)
	node.WantHead(transition)
}

func TestUnderPressureALateRivalTerminalBlockIsExecutedOnlyOnceAPayloadExtendsIt(t *testing.T) {
	net := chaintest.NewNetwork(t)
	pressed := func(config *chain.Config) { config.UnderPressure = func() bool { return true } }
	node, maker := net.Node(chaintest.ThresholdAt(1), vouch, pressed), net.Node(chaintest.ThresholdAt(1), vouch, pressed)
	genesis := node.GenesisBlock()
	first, late := maker.Mine(genesis, crowdOf(net, genesis, 100)...), maker.Mine(genesis, crowdOf(net, genesis, 200)...)
	if node.Take(first, late); len(node.Terminals()) != 1 || node.Stored(late.Header.Hash()) == nil || len(maker.Terminals()) != 2 {
		t.Fatalf("it has executed %d terminal blocks, and their miner %d", len(node.Terminals()), len(maker.Terminals()))
	}
	node.WantHead(first)
	_, err := node.WorkBlock(late.Header.Hash())
	check(t, err)
	transition := maker.Propose(late)
	node.Take(transition)
	node.MustFollow(transition, transition)
	node.WantHead(transition)
}

func TestTheFirstFinalityIndexesNoMinedBlock(t *testing.T) {
	net := chaintest.NewNetwork(t)
	node, early, late := net.Node(chaintest.ThresholdAt(1)), net.Pay(0, net.Address(1), 1), net.Pay(0, net.Address(1), 2)
	transition := node.Propose(node.Mine(node.GenesisBlock(), early), late)
	node.MustFollow(transition, transition)
	outcomes, whole := node.Outcomes(0, query.Outcomes{})
	_, hasEarly := outcomes.Find(early.ID(net.ChainID))
	if _, hasLate := outcomes.Find(late.ID(net.ChainID)); whole || hasEarly || !hasLate {
		t.Errorf("whole: %t, has the mined transfer: %t, has the payload's: %t", whole, hasEarly, hasLate)
	}
}

// A node upgrades after 30 shadow blocks of 4,000 transfers, which all go to its mempool.
func BenchmarkALateUpgraderUndoesItsShadowChain(b *testing.B) {
	for range b.N {
		b.StopTimer()
		net, pool := chaintest.NewNetwork(b), new(mempool.Pool)
		net.NowMs.Store(chaintest.GenesisMs)
		node := net.Node(nil, vouch)
		for tip, blocks := node.Mine(node.GenesisBlock()), 0; blocks < 30; blocks++ {
			tip = node.Mine(tip, crowdOf(net, tip, 4000)...)
		}
		node = node.Restart(nil, func(c *chain.Config) {
			c.BeforeDrop = func(dropped []blocktree.Contents, added ...blocktree.Contents) error {
				return pool.SaveOrphans(dropped, added...)
			}
			c.OnHeadChange = func(change chain.HeadChange) { pool.HeadMoved(change.Dropped, change.Added) }
		})
		pool, err := mempool.Open(mempool.Config{
			ChainID: net.ChainID, MinFee: 1, TransfersMax: 200_000, Clock: node.Clock(), FS: vfs.Default, Dir: b.TempDir(),
		}, node.Reader)
		if err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		if err := node.SetSettings(chaintest.ThresholdAt(1)); err != nil || pool.Len() != 120_000 {
			b.Fatalf("%d are in the pool (%v)", pool.Len(), err)
		}
		b.StopTimer()
		_ = pool.Close()
	}
}
