package relay

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestAComingProposerGetsTransfersThatNoPeerRelays(t *testing.T) {
	t.Parallel()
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
	p2ptest.Await(t, "the proposer has asked", func() bool {
		proposer.proposalMs.Store(uint64(time.Now().Add(time.Second).UnixMilli()))
		return len(source.currentGatherers()) == 1
	})
	transfer, id := signed(1)
	source.submit(t, transfer)
	p2ptest.Await(t, "the proposer has the transfer", func() bool { return proposer.pool.Has(id) })
	if slices.Contains(proposer.host.Peers(), source.host.ID()) {
		t.Fatal("the two became peers, so the test shows nothing")
	}
	if got := proposer.host.Strangers(0); got != nil {
		t.Fatalf("a host that knows more strangers than the limit would ask %v", got)
	}
}

func TestRequestsForTransfersAreBoundedAndLapse(t *testing.T) {
	t.Parallel()
	n := newNode(t, p2ptest.Config(), false)
	for i := range 3 * gatherersMax {
		if err := n.receiveAsk(p2p.PeerID(fmt.Sprint(i)), nil); err != nil {
			t.Fatal(err)
		}
	}
	if got := len(n.currentGatherers()); got != gatherersMax {
		t.Fatalf("it would send to %d hosts, want %d", got, gatherersMax)
	}
	n.mu.Lock()
	for id := range n.gatherers {
		n.gatherers[id] = n.gatherers[id].Add(-askLasts - time.Millisecond)
	}
	n.mu.Unlock()
	if got := n.currentGatherers(); len(got) > 0 {
		t.Fatalf("it still sends to %v", got)
	}
	if err := n.receiveAsk("noisy", []byte{1}); !errors.Is(err, p2p.ErrMisbehaved) {
		t.Fatalf("a request with content gave %v", err)
	}
}

func TestFlushGivesThePoolWhatNoBeatHasTaken(t *testing.T) {
	t.Parallel()
	n := newNode(t, p2ptest.Config(), false)
	transfer, id := signed(1)
	// Put there without a nudge, it is found only by a beat that Flush brings about.
	n.mu.Lock()
	n.inbox = append(n.inbox, &arrival{encoded: wire.MustMarshal(&transfer), holders: []p2p.PeerID{"peer"}})
	n.mu.Unlock()
	p2ptest.Await(t, "the pool has the transfer", func() bool {
		n.Flush()
		return n.pool.Has(id)
	})
}
