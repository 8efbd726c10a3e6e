package compactblock

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// beginFalse begins a block under short ids that are its own, but in the wrong order.
func (n *node) beginFalse(block *ledger.Block, sender p2p.PeerID) func(context.Context) (*ledger.Block, error) {
	compact, shortIDs := Compact(chainID, block)
	slices.Reverse(shortIDs)
	return n.Begin(Job{Block: &compact, ShortIDs: shortIDs, Sender: sender, Needless: func() bool { return false }})
}

func TestWhatFalseShortIDsHaveReconstructedIsNotServed(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(300)
		n := nodes[0]
		n.holds(block.Body.Transfers)
		n.Offer(block)
		if _, err := n.beginFalse(block, "liar")(t.Context()); !errors.Is(err, ledger.ErrWrongBody) {
			t.Errorf("got %v", err)
		}
		if served := n.fullest(block.Header.Hash()); served.transfers[0].Amount != 0 {
			t.Error("peers would be answered from the false block")
		}
	})
}

func TestCopiesOfABlockWithFalseShortIDsCannotCrowdOutTheTrueOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(300)
		nodes[0].Offer(block)
		finish := nodes[1].begin(block, nodes[0])
		for i := range 3 * blocksMax {
			nodes[1].beginFalse(block, p2p.PeerID([]byte{byte(i % 6)}))
		}
		mustFill(t, finish, block)
	})
}

func TestANonPeerIsSentOnlyWhatThisNodeHasOffered(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, relayed, own := connected(t, 2, unhurried), blockOf(300), blockOf(301)
		n := nodes[0]
		n.holds(relayed.Body.Transfers)
		mustFill(t, n.begin(relayed, nodes[1]), relayed)
		n.Offer(own)
		for _, block := range []*ledger.Block{relayed, own} {
			hash := block.Header.Hash()
			if err := n.receiveQuestion("guest", wire.MustMarshal(&question{Block: hash, Places: []uint16{0}})); err != nil {
				t.Fatal(err)
			}
			if served := n.fullest(hash).askers["guest"] != nil; served != (block == own) {
				t.Errorf("a block of %d: served %t", len(block.Body.Transfers), served)
			}
		}
	})
}

// Four subnets can be more of a node's peers than it has places for blocks.
func TestOneFalseCopyFromEachOfManyIdentitiesCannotCrowdOutTheTrueOne(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, block := connected(t, 2, unhurried), blockOf(300)
		nodes[0].Offer(block)
		finish := nodes[1].begin(block, nodes[0])
		for i := range blocksMax + 2 {
			nodes[1].beginFalse(block, p2p.PeerID([]byte{byte(i)})) // Hosts that are not connected share a subnet.
		}
		mustFill(t, finish, block)
	})
}

// The silent peers are first with the block, and are most of the node's peers.
func TestSilentPeersDelayABlockThatLacksLittleByLessThanATimeout(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const silent, blocks = 7, 5 // A host dials eight, so no more would all be peers.
		nodes := connected(t, 2+silent, timeoutDefault)
		for i := range blocks {
			block := blockOf(300 + i)
			nodes[0].Offer(block)
			nodes[1].holds(block.Body.Transfers[1:])
			began := time.Now()
			mustFill(t, nodes[1].begin(block, nodes[2]), block)
			if took := time.Since(began); took >= timeoutDefault {
				t.Errorf("it took %v", took)
			}
		}
	})
}

func TestAHedgeAsksFewerPeersTheMoreIsMissing(t *testing.T) {
	for missing, want := range map[int]int{1: hedgePeersMax, batchMax / 2: 4, 4 * batchMax: 2} {
		block, now := blockOf(missing), time.Now()
		d := newPartialBlock(chainID, &block.Header, block.ShortIDs(chainID))
		p := plan{timeout: hedgesPerTimeout * time.Second, asked: map[p2p.PeerID]*batch{}}
		var peers, asked []p2p.PeerID
		for i := range byte(32) {
			peers = append(peers, p2p.PeerID([]byte{i}))
		}
		for tenths := range time.Duration(25) { // Two hedges fall due.
			p.hedge(d, peers, now.Add(tenths*time.Second/10), func(peer p2p.PeerID, _ []uint16) { asked = append(asked, peer) })
		}
		if !slices.Equal(asked, peers[:2*want]) {
			t.Errorf("with %d missing, it asked %d peers", missing, len(asked))
		}
	}
}
