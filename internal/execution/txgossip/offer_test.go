package txgossip

import (
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func backlog(count int) (transfers []ledger.Transfer, ids []wire.Hash) {
	for i := range count {
		transfer, id := signed(i + 1)
		transfers, ids = append(transfers, transfer), append(ids, id)
	}
	return transfers, ids
}

// holder joins a node with transfers that it has heard of long ago.
func holder(t *testing.T, joins *node, transfers []ledger.Transfer) *node {
	n := newNode(t, p2ptest.Config(joins.host), false)
	n.pool.AddRemote(transfers)
	p2ptest.Start(t, n.host.Run)
	return n
}

func TestABacklogThatSeveralPeersHoldComesOnceThoughTheyOfferItAgainAndAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		transfers, _ := backlog(50)
		for range 4 {
			holder(t, n, transfers)
		}
		time.Sleep(45 * time.Second)
		var duplicates dto.Metric
		if err := n.count.duplicates.Write(&duplicates); err != nil {
			t.Fatal(err)
		}
		if again := duplicates.GetCounter().GetValue(); n.pool.Len() != len(transfers) || again > 0 {
			t.Errorf("it has %d transfers, and was sent %.0f more", n.pool.Len(), again)
		}
	})
}

func TestAPeerThatOffersAndStaysSilentOnlyDelaysATransfer(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		transfers, ids := backlog(1)
		stop := make(chan struct{})
		defer close(stop)
		go func() {
			for {
				n.claim("silent", ids) // As if it had been asked again, as soon as the last time had lapsed.
				select {
				case <-stop:
					return
				case <-time.After(5 * time.Millisecond):
				}
			}
		}()
		holder(t, n, transfers)
		if time.Sleep(28 * time.Second); n.pool.Len() != 1 {
			t.Error("the honest peer was not asked")
		}
	})
}

func TestANodeThatIsBehindNeitherAsksNorOffersUntilItHasCaughtUp(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		transfers, ids := backlog(3)
		peer := startNode(t, p2ptest.Config())
		peer.pool.AddRemote(transfers[:1])
		behind := newNode(t, p2ptest.Config(peer.host), false)
		behind.isBehind.Store(true)
		behind.pool.AddRemote(transfers[1:2])
		behind.submit(t, transfers[2])
		p2ptest.Await(t, "it has been sent to nobody", func() bool { return behind.outboxed.Load() > 0 })
		p2ptest.Start(t, behind.host.Run)
		if time.Sleep(25 * time.Second); behind.pool.Has(ids[0]) || peer.pool.Len() != 1 {
			t.Fatalf("it has %d transfers, and its peer %d", behind.pool.Len(), peer.pool.Len())
		}
		behind.isBehind.Store(false)
		if time.Sleep(15 * time.Second); !peer.pool.Has(ids[2]) {
			t.Error("its client's transfer was not offered afterwards")
		}
	})
}

func TestATransferThatAPeerMissedIsOfferedAgain(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		other := holder(t, n, nil)
		time.Sleep(time.Second)
		transfers, ids := backlog(1)
		other.pool.AddRemote(transfers)
		if time.Sleep(25 * time.Second); !n.pool.Has(ids[0]) {
			t.Error("it never came")
		}
	})
}

func TestAListOfIDsThatIsCutShortBansItsSender(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		for _, stream := range []func(*node) *p2p.Stream{
			func(n *node) *p2p.Stream { return n.offers }, func(n *node) *p2p.Stream { return n.wants },
		} {
			liar := holder(t, n, nil)
			p2ptest.Await(t, "it has joined", func() bool { return liar.host.Connected(n.host.ID()) })
			stream(liar).Send(n.host.ID(), make([]byte, idBytes+1))
			p2ptest.Await(t, "it is banned", func() bool { return n.host.Banned(liar.host.ID()) })
		}
	})
}

// Several legacy miners offer the same transfers that nobody can fund, so each list has some that another was asked for.
func TestAnOfferThatMustWaitDoesNotHoldUpItsPeersNext(t *testing.T) {
	for name, c := range map[string]struct {
		lists, ids int
		come       int
	}{"control": {0, 16, 1}, "a few wait": {2, 16, 1}, "a backlog waits": {5, idsMax, 1}} {
		t.Run(name, func(t *testing.T) {
			p2ptest.Bubble(t, func(t *testing.T) {
				n := startNode(t, p2ptest.Config())
				peer := startNode(t, p2ptest.Config(n.host))
				p2ptest.Await(t, "they are peers", func() bool { return len(peer.host.Peers()) == 1 })
				time.Sleep(time.Second)
				transfers, ids := backlog(1 + c.ids)
				n.claim("another", ids[1:])
				for range c.lists {
					peer.offers.Send(peer.host.Peers()[0], encodeIDs(ids[1:]))
				}
				peer.pool.AddRemote(transfers[:1])
				peer.offers.Send(peer.host.Peers()[0], encodeIDs(ids[:1]))
				if time.Sleep(time.Second); n.pool.Len() != c.come {
					t.Errorf("it has %d transfers", n.pool.Len())
				}
			})
		})
	}
}
