package peers

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchmont-pay/larchmont/internal/compactblock"
	"github.com/larchmont-pay/larchmont/internal/execution/chain"
	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func newSet(t testing.TB, node *chaintest.Node, pool ...ledger.Transfer) *Set {
	host := p2ptest.New(t, p2ptest.Config())
	set, err := New(Config{Host: host, Chain: node.Chain, Short: compactblock.New(compactblock.Config{
		Host: host, ChainID: node.ChainID(), Timeout: 500 * time.Millisecond,
		Engine: &compactblock.Filler{ChainID: node.ChainID(), Search: func(search compactblock.Search) { search.Among(node.ChainID(), pool) }},
	})})
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestWhichGossipedBlocksAreRelayedAndWhichAreBlamed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		legacy, node := network.Node(nil), network.Node(chaintest.ThresholdAt(2))
		mined := legacy.Extend(ledger.KindWork, legacy.GenesisBlock(), 3)
		set := newSet(t, node)
		want := func(what string, block *ledger.Block, verdict p2p.Verdict) {
			t.Helper()
			if got := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&compactBlock{Block: *block})); got != verdict {
				t.Errorf("%s: verdict %d, want %d", what, got, verdict)
			}
		}
		if verdict := set.receiveNow(wire.MustMarshal(&compactBlock{Block: *mined[1]})); verdict != p2p.Ignore {
			t.Errorf("a block whose parent never comes: verdict %d", verdict)
		}
		want("a block with another body", &ledger.Block{Header: mined[0].Header}, p2p.Reject)
		want("the real one after that", mined[0], p2p.Accept)
		want("a terminal block", mined[1], p2p.Accept)
		want("its rival", legacy.Mine(mined[0]), p2p.Accept)
		want("a shadow block", mined[2], p2p.Ignore)
		inflated := chaintest.Altered(mined[1], func(b *ledger.Block) { b.Header.StateRoot[0]++ })
		if want("an inflated terminal block", inflated, p2p.Accept); node.Has(inflated.Header.Hash()) {
			t.Error("the inflated block was taken, as well as passed on")
		}
		unsealed := *mined[1]
		unsealed.Header.Difficulty = 1 << 60
		want("a block without its work", &unsealed, p2p.Reject)
		payload := node.Propose(mined[1])
		want("a payload", payload, p2p.Reject)
		node.MustFollow(payload, payload)
		want("a rival after the handoff is settled", legacy.Mine(mined[0]), p2p.Ignore)
	})
}

// Far enough back, false timestamps take the difficulty down to 1, and then blocks are free.
func TestAGossipedBlockFarBehindTheHeadIsNotStored(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node, maker := network.Node(nil), network.Node(nil)
		mined := node.Extend(ledger.KindWork, node.GenesisBlock(), 60)
		maker.Take(mined...)
		set := newSet(t, node)
		cheap, rival := maker.Make(ledger.KindWork, mined[0], 8*chaintest.BlockTimeMs), maker.Mine(mined[55])
		if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&compactBlock{Block: *cheap})); verdict != p2p.Ignore || node.Has(cheap.Header.Hash()) {
			t.Errorf("a block 59 behind: verdict %d, stored: %t", verdict, node.Has(cheap.Header.Hash()))
		}
		if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&compactBlock{Block: *rival})); verdict != p2p.Accept {
			t.Errorf("a block 3 behind: verdict %d", verdict)
		}
	})
}

// largeBlock mines a block that goes short.
func largeBlock(network *chaintest.Network, maker *chaintest.Node) (block *ledger.Block, o compactBlock) {
	transfers := make([]ledger.Transfer, compactblock.WholeMax+1)
	for i := range transfers {
		transfers[i] = network.Pay(0, network.Address(1), 1)
	}
	block = maker.Mine(maker.GenesisBlock(), transfers...)
	o.Block, o.ShortIDs = compactblock.Compact(maker.ChainID(), block)
	return block, o
}

// receiveNow does not wait for peers.
func (s *Set) receiveNow(message []byte) p2p.Verdict {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return s.receiveBlock(ctx, "peer", message)
}

func TestACompactBlockIsRelayedOnlyWithItsOwnShortIDs(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node := network.Node(nil)
		block, genuine := largeBlock(network, network.Node(nil))
		set := newSet(t, node, block.Body.Transfers...)
		set.peers["peer"] = Peer{}
		poisoned := compactBlock{Block: genuine.Block, ShortIDs: slices.Clone(genuine.ShortIDs)}
		slices.Reverse(poisoned.ShortIDs)

		if _, err := set.fill(t.Context(), "peer", &poisoned); err == nil {
			t.Error("false tags made a block")
		}
		if verdict := set.receiveNow(wire.MustMarshal(&poisoned)); verdict != p2p.Doubt || set.peers["peer"].Orphan != block.Header.Ref() {
			t.Errorf("false tags: verdict %d, and %s is to be fetched whole", verdict, set.peers["peer"].Orphan)
		}
		if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&genuine)); verdict != p2p.Accept {
			t.Errorf("the true tags after that: verdict %d", verdict)
		}
		node.WantHead(block)
		padded := genuine
		padded.Block.Body.Transfers = block.Body.Transfers[:1]
		if verdict := set.receiveNow(wire.MustMarshal(&padded)); verdict != p2p.Reject {
			t.Errorf("a second compact block of the block: verdict %d", verdict)
		}
		declined := genuine
		declined.Block.Body.Outcomes = slices.Repeat([]ledger.Outcome{ledger.Declined}, len(genuine.ShortIDs))
		if _, err := set.fill(t.Context(), "peer", &declined); err == nil {
			t.Error("the held block's transfers filled a compact block with other outcomes")
		}
		for want, o := range map[p2p.Verdict]*compactBlock{p2p.Doubt: &poisoned, p2p.Accept: &genuine, p2p.Reject: {Block: *block}} {
			if verdict := set.receiveNow(wire.MustMarshal(o)); verdict != want {
				t.Errorf("once the block is held: verdict %d, want %d", verdict, want)
			}
		}
	})
}

func FuzzReceiveBlock(f *testing.F) {
	network := chaintest.NewNetwork(f)
	maker, node := network.Node(nil), network.Node(nil)
	large, shortened := largeBlock(network, maker)
	node.Take(large)
	f.Add(wire.MustMarshal(&shortened))
	f.Add(wire.MustMarshal(&compactBlock{Block: *maker.Mine(large, network.Pay(0, network.Address(1), 5))}))
	set, genuine := newSet(f, node), wire.MustMarshal(&shortened)
	f.Fuzz(func(t *testing.T, message []byte) {
		var o compactBlock
		if set.receiveNow(message) == p2p.Accept && !bytes.Equal(message, genuine) && (wire.Unmarshal(message, &o) != nil || o.Block.CheckBody() != nil) {
			t.Fatal("relayed a broken block")
		}
	})
}

func FuzzDecodeStatus(f *testing.F) {
	largest := wire.MustMarshal(&Status{Terminals: make([]wire.Hash, terminalsMax), Snapshots: make([]ledger.Ref, snapshotsMax)})
	if len(largest) > statusBytesMax {
		f.Fatalf("a status can take %d bytes", len(largest))
	}
	f.Add(largest)
	f.Fuzz(func(t *testing.T, message []byte) {
		if status, err := decodeStatus(message); err == nil && !bytes.Equal(wire.MustMarshal(&status), message) {
			t.Fatalf("%x decodes to %+v, which encodes otherwise", message, status)
		}
	})
}

// Such a header is free, and can claim any time, so ten would put every honest block out of the exchange.
func TestACompactBlockWithoutItsParentsDifficultyIsNotReconstructed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		_, free := largeBlock(network, network.Node(nil))
		free.Block.Header.Difficulty = 1
		if verdict := newSet(t, network.Node(nil)).receiveNow(wire.MustMarshal(&free)); verdict != p2p.Reject {
			t.Errorf("verdict %d", verdict)
		}
	})
}

// receiveBlock does all that the topic does with a message.
func (s *Set) receiveBlock(ctx context.Context, from p2p.PeerID, message []byte) p2p.Verdict {
	verdict, execute := s.screenBlock(ctx, from, message)
	if execute != nil {
		execute()
	}
	return verdict
}

func TestBlocksArePassedOnBeforeTheyAreExecutedAndMinersAreShownThemOnlyWhole(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node, maker := network.Node(nil), network.Node(nil)
		first, withheld := largeBlock(network, maker)
		second := maker.Mine(first)
		set, genesis := newSet(t, node), node.Head()

		// The pool lacks the first block's transfers, so that one waits for peers, and its child for it.
		ctx, cancel := context.WithCancel(t.Context())
		var waiting sync.WaitGroup
		waiting.Go(func() { set.receiveBlock(ctx, "peer", wire.MustMarshal(&withheld)) })
		p2ptest.Await(t, "it is being filled", func() bool { return set.arrivals.count(proved) == 1 })
		waiting.Go(func() { set.receiveBlock(ctx, "peer", wire.MustMarshal(&compactBlock{Block: *second})) })
		p2ptest.Await(t, "its child has come", func() bool { return set.arrivals.count(proved) == 2 })
		if len(set.Waiting()) > 0 {
			t.Error("miners are shown a body that a peer can withhold")
		}
		cancel()
		waiting.Wait()

		set = newSet(t, node, first.Body.Transfers...)
		var executions sync.WaitGroup
		verdict, executeFirst := set.screenBlock(t.Context(), "peer", wire.MustMarshal(&withheld))
		childVerdict, executeSecond := set.screenBlock(t.Context(), "peer", wire.MustMarshal(&compactBlock{Block: *second}))
		if verdict != p2p.Accept || childVerdict != p2p.Accept || node.Head() != genesis || len(set.Waiting()) != 2 {
			t.Fatalf("verdicts %d and %d, with the head at height %d", verdict, childVerdict, node.Head().Height)
		}
		executions.Go(executeSecond)
		executions.Go(executeFirst)
		executions.Wait()
		if node.WantHead(second); len(set.Waiting()) > 0 {
			t.Error("executed blocks still wait for the engine")
		}
	})
}

func TestABlockThatOvertakesItsParentWaitsWhileOnlyTheParentIsFetched(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		node, maker := network.Node(nil), network.Node(nil)
		mined := maker.Extend(ledger.KindWork, maker.GenesisBlock(), 2)
		set, verdict := newSet(t, node), make(chan p2p.Verdict)
		set.peers["peer"] = Peer{}
		go func() {
			verdict <- set.receiveBlock(t.Context(), "peer", wire.MustMarshal(&compactBlock{Block: *mined[1]}))
		}()
		<-set.Changed()
		if needed := set.peers["peer"].Orphan; needed != mined[0].Header.Ref() {
			t.Errorf("%s is to be fetched", needed)
		}
		if node.Take(mined[0]); <-verdict != p2p.Accept {
			t.Error("the block was not passed on")
		}
		node.WantHead(mined[1])
	})
}

func TestOfSiblingsThatWaitTogetherOnlyTheBestIsExecuted(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		var moves atomic.Int32
		node := network.Node(nil, func(config *chain.Config) { config.OnHeadChange = func(chain.HeadChange) { moves.Add(1) } })
		maker := network.Node(nil)
		first, _ := largeBlock(network, maker)
		node.Take(first)
		moves.Store(0)
		transfers := make([]ledger.Transfer, compactblock.WholeMax+1)
		for i := range transfers {
			transfers[i] = network.Pay(0, network.Address(1), 1)
		}
		// A later block is easier, and so lighter.
		best, worse := maker.Mine(first, transfers...), maker.Make(ledger.KindWork, first, 8*chaintest.BlockTimeMs, transfers...)
		set := newSet(t, node)
		executeWorse, executeBest := set.Hold(worse), set.Hold(best)
		done := make(chan error)
		go func() { done <- executeWorse(t.Context()) }()
		synctest.Wait()
		if err := errors.Join(executeBest(t.Context()), <-done); err != nil {
			t.Fatal(err)
		}
		if node.WantHead(best); moves.Load() != 1 || !node.Has(worse.Header.Hash()) {
			t.Errorf("the head moved %d times, and the other block is stored: %t", moves.Load(), node.Has(worse.Header.Hash()))
		}
	})
}

func TestOnlyANodeUnderPressureThatDoesNotMineWaitsForSiblingsAndNotNearTheHandoff(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t)
		block, _ := largeBlock(network, network.Node(nil))
		for _, c := range []struct {
			pressed, mines bool
			terminalAt     uint64
			waits          bool
		}{{true, false, 50, true}, {false, false, 50, false}, {true, true, 50, false}, {true, false, 3, false}} {
			node := network.Node(chaintest.ThresholdAt(c.terminalAt))
			set, began := newSet(t, node), time.Now()
			set.underPressure, set.mines = func() bool { return c.pressed }, c.mines
			if err := set.Hold(block)(t.Context()); err != nil {
				t.Fatal(err)
			}
			if node.WantHead(block); time.Since(began) > 0 != c.waits || time.Since(began) > siblingWaitMax {
				t.Errorf("%+v: it waited %v", c, time.Since(began))
			}
		}
	})
}
