package txgossip

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAComingProposerGetsTransfersThatNoPeerRelays(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		// The hub introduces the two and carries nothing. Wanting one peer each, they never join.
		hub := p2ptest.New(t, p2ptest.Config())
		p2ptest.Start(t, hub.Run)
		join := func() *node {
			config := p2ptest.Config(hub)
			config.PeersTarget = 2
			n := startNode(t, config)
			p2ptest.Await(t, "the node has joined", func() bool { return len(n.host.Peers()) > 0 })
			return n
		}
		source, proposer := join(), join()
		sent := 0
		p2ptest.Await(t, "the proposer has a transfer", func() bool {
			proposer.proposalMs.Store(uint64(time.Now().Add(time.Second).UnixMilli()))
			sent++
			transfer, _ := signed(sent)
			source.submit(t, transfer)
			return proposer.pool.Len() > 0
		})
		if slices.Contains(proposer.host.Peers(), source.host.ID()) {
			t.Fatal("the two became peers, so the test shows nothing")
		}
		if got := proposer.host.Strangers(0); len(got) > 0 {
			t.Fatalf("a host would ask %v, which is over the limit", got)
		}
	})
}

func TestMalformedMessagesAreMisbehaviour(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNode(t, p2ptest.Config(), false)
		for _, handle := range []func(p2p.PeerID, []byte) error{n.receive, n.receiveAsk} {
			if err := handle("noisy", []byte{1}); !errors.Is(err, p2p.ErrMisbehaved) {
				t.Fatalf("one byte gave %v", err)
			}
		}
	})
}

func TestFlushGivesThePoolWhatNoBeatHasTaken(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newNode(t, p2ptest.Config(), false)
		transfer, id := signed(1)
		// Put there without a nudge, it is found only because of Flush.
		n.mu.Lock()
		n.router.Receive(n.nowMs(), "peer", &plumtree.Message{Pushes: []plumtree.Push{{Encoded: wire.MustMarshal(&transfer)}}})
		n.mu.Unlock()
		p2ptest.Await(t, "the pool has the transfer", func() bool {
			n.Flush()
			return n.pool.Has(id)
		})
	})
}

func TestAHubCarriesTransfersToAProposerAmongNodesWithNoPeers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		hub, source, proposer := startNode(t, p2ptest.Config()), startNode(t, p2ptest.Config()), startNode(t, p2ptest.Config())
		for _, n := range []*node{hub, source, proposer} {
			p2ptest.RefusePeers(n.host)
		}
		// In a large network, most of what a hub hears has come far.
		const heard = 4096
		var far plumtree.Message
		for i := range heard {
			transfer, _ := signed(1 + i)
			encoded := wire.MustMarshal(&transfer)
			far.Pushes = append(far.Pushes, plumtree.Push{Key: plumtree.KeyOf(encoded), Encoded: encoded, Hops: 4})
		}
		hub.mu.Lock()
		hub.router.Receive(hub.nowMs(), "peer", &far)
		hub.mu.Unlock()
		p2ptest.Await(t, "the hub has those", func() bool { hub.Flush(); return hub.pool.Len() == heard })

		source.hubs.Store(engineapi.Hubs{Hub: hub.host.Address()})
		proposer.hubs.Store(engineapi.Hubs{All: []string{hub.host.Address()}})
		var sent []wire.Hash
		p2ptest.Await(t, "the proposer has one of the source's", func() bool {
			proposer.proposalMs.Store(uint64(time.Now().Add(time.Second).UnixMilli()))
			transfer, id := signed(1 + heard + len(sent))
			source.submit(t, transfer)
			sent = append(sent, id)
			time.Sleep(200 * time.Millisecond)
			return slices.ContainsFunc(sent, proposer.pool.Has)
		})
		if peers := slices.Concat(source.host.Peers(), proposer.host.Peers()); len(peers) > 0 {
			t.Fatal("some became peers, so the test shows nothing")
		}
	})
}
