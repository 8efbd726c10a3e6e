package peers

import (
	"bytes"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/chaintest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func newSet(t testing.TB, node *chaintest.Node) *Set {
	set, err := New(Config{Host: p2ptest.New(t, p2ptest.Config()), Chain: node.Chain})
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func TestWhichGossipedBlocksAreRelayedAndWhichAreBlamed(t *testing.T) {
	network := chaintest.NewNetwork(t)
	legacy, node := network.Node(nil), network.Node(chaintest.ThresholdAt(2))
	mined := legacy.Extend(ledger.KindWork, legacy.GenesisBlock(), 3)
	set := newSet(t, node)
	want := func(what string, block *ledger.Block, verdict p2p.Verdict) {
		t.Helper()
		if got := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(block)); got != verdict {
			t.Errorf("%s: verdict %d, want %d", what, got, verdict)
		}
	}
	want("a block before its parent", mined[1], p2p.Ignore)
	want("a block with another body", &ledger.Block{Header: mined[0].Header}, p2p.Reject)
	want("the real one after that", mined[0], p2p.Accept)
	want("a terminal block", mined[1], p2p.Accept)
	want("its rival", legacy.Mine(mined[0]), p2p.Accept)
	want("a shadow block", mined[2], p2p.Ignore)
	want("an inflated terminal block", chaintest.Altered(mined[1], func(b *ledger.Block) { b.Header.StateRoot[0]++ }), p2p.Reject)
	unsealed := *mined[1]
	unsealed.Header.Difficulty = 1 << 60
	want("a block without its work", &unsealed, p2p.Reject)
	payload := node.Propose(mined[1])
	want("a payload", payload, p2p.Reject)
	node.MustFollow(payload, payload)
	want("a rival after the handoff is settled", legacy.Mine(mined[0]), p2p.Ignore)
}

// Far enough back, false timestamps take the difficulty down to 1, and then blocks are free.
func TestAGossipedBlockFarBehindTheHeadIsNotStored(t *testing.T) {
	network := chaintest.NewNetwork(t)
	node, maker := network.Node(nil), network.Node(nil)
	mined := node.Extend(ledger.KindWork, node.GenesisBlock(), 60)
	maker.Take(mined...)
	set := newSet(t, node)
	cheap, rival := maker.Make(ledger.KindWork, mined[0], 8*chaintest.BlockTimeMs), maker.Mine(mined[55])
	if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(cheap)); verdict != p2p.Ignore || node.Has(cheap.Header.Hash()) {
		t.Errorf("a block 59 behind: verdict %d, stored: %t", verdict, node.Has(cheap.Header.Hash()))
	}
	if verdict := set.receiveBlock(t.Context(), "peer", wire.MustMarshal(rival)); verdict != p2p.Accept {
		t.Errorf("a block 3 behind: verdict %d", verdict)
	}
}

func FuzzReceiveBlock(f *testing.F) {
	network := chaintest.NewNetwork(f)
	maker, node := network.Node(nil), network.Node(nil)
	f.Add(wire.MustMarshal(maker.Mine(maker.GenesisBlock(), network.Pay(0, network.Address(1), 5))))
	set := newSet(f, node)
	f.Fuzz(func(t *testing.T, message []byte) {
		var block ledger.Block
		if set.receiveBlock(t.Context(), "peer", message) == p2p.Accept && (wire.Unmarshal(message, &block) != nil || block.CheckBody() != nil) {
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
