package txgossip

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestASubnetThatAsksUnderEverNewNamesIsSuppliedOnlySoOften(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		outsider := p2p.NewIdentity()
		config := p2ptest.Config()
		// With a proxy, which it never dials, the node does not take its callers to be on its own machine.
		config.Proxy, config.BulkBytesPerSecond = "127.0.0.1:1", 1000
		config.CountAs = func(id p2p.PeerID) (address netip.Addr) {
			if id != outsider.PeerID() {
				return netip.MustParseAddr("203.0.113.1")
			}
			return address
		}
		n := newNode(t, config, true)
		// Eight lists of these are 2.9 MB, so a subnet's 8 MiB pay for under three names.
		large := &ledger.Transfer{Memo: make([]byte, ledger.MemoBytesMax)}
		n.config.Mined = func(wire.Hash) *ledger.Transfer { return large }
		p2ptest.Start(t, n.host.Run)

		// join returns once the newcomer has had time for its answers.
		join := func(identity p2p.Identity) (supplied *atomic.Bool, leave func()) {
			config := p2ptest.Config(n.host)
			config.Identity = identity
			host, supplied, told := p2ptest.New(t, config), new(atomic.Bool), new(atomic.Bool)
			host.Stream(p2p.StreamConfig{Name: streamName, MessageBytesMax: plumtree.MessageBytesMax,
				Handle: func(_ p2p.PeerID, message []byte) error {
					supplied.CompareAndSwap(false, len(message) > ledger.MemoBytesMax)
					told.Store(true)
					return nil
				}})
			wants := host.Stream(p2p.StreamConfig{Name: wantStream, MessageBytesMax: idsMax * idBytes, QueueBytesMax: queueBytesMax})
			leave = p2ptest.Start(t, host.Run)
			p2ptest.Await(t, "the newcomer has joined", told.Load)
			for range 8 {
				wants.Send(n.host.ID(), make([]byte, idsMax*idBytes))
			}
			time.Sleep(time.Second)
			return supplied, leave
		}
		for range 2 {
			supplied, leave := join(p2p.NewIdentity())
			p2ptest.Await(t, "it is supplied", supplied.Load)
			leave()
		}
		for range 2 {
			_, leave := join(p2p.NewIdentity())
			leave()
		}
		last, _ := join(p2p.NewIdentity())
		other, _ := join(outsider)
		p2ptest.Await(t, "a peer of another subnet is supplied", other.Load)
		time.Sleep(4 * beatEvery)
		if last.Load() {
			t.Error("the subnet's fifth name was sent the pool again")
		}
	})
}

func TestFourSubnetsCannotTakeEveryPlaceForComingProposers(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		subnets := map[p2p.PeerID]netip.Addr{}
		var askers []*p2p.Host
		for i := range 17 { // Four in each of four subnets, and then the proposer.
			askers = append(askers, p2ptest.New(t, p2ptest.Config()))
			subnets[askers[i].ID()] = netip.AddrFrom4([4]byte{203, byte(i / 4), 0, 1})
		}
		config := p2ptest.Config()
		config.CountAs = func(id p2p.PeerID) netip.Addr { return subnets[id] }
		host := p2ptest.New(t, config)
		g := New(Config{Host: host})
		for _, asker := range askers {
			id, err := host.Learn(asker.Address())
			if err != nil {
				t.Fatal(err)
			}
			host.Protect(id)
		}
		p2ptest.Start(t, host.Run)
		for _, asker := range askers {
			p2ptest.Await(t, "it is connected", func() bool { return host.Connected(asker.ID()) })
		}
		for _, asker := range askers {
			if err := g.receiveAsk(asker.ID(), make([]byte, askBytes)); err != nil {
				t.Fatal(err)
			}
		}
		g.router.Publish(0, []byte{1})
		out, _ := g.router.Beat(0)
		if !slices.ContainsFunc(out, func(e plumtree.Envelope) bool { return p2p.PeerID(e.To) == askers[16].ID() }) {
			t.Errorf("%d hosts were sent the transfer, and the proposer was not among them", len(out))
		}
	})
}
