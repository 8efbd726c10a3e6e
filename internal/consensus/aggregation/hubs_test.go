package aggregation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

func TestAComingProposerLearnsOfEveryHubThatANodeSendsTo(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 20)
		n.slots.SlotMs, n.peers, n.proposers = 1000, 4, []bls.PublicKey{n.secrets[0].PublicKey()}
		n.policy = route.Policy{FinalAggregators: 2, GroupAggregators: 1, GroupGapMs: 20, Lanes: true, Downlinks: true, Fanout: 16}
		var nodes []*testNode
		for i := range n.secrets {
			nodes = append(nodes, n.start(n.secrets[i:i+1], vfs.NewMem()))
		}
		proposer, listener := nodes[0], n.start(nil, vfs.NewMem())
		nodes = append(nodes, listener)
		if _, err := listener.config.Host.Learn(proposer.config.Host.Address()); err != nil {
			t.Fatal(err)
		}
		p2ptest.Await(t, "each node is a hub that the proposer knows, or sends to one", func() bool {
			listener.hubs.Send(proposer.config.Host.ID(), []byte(listener.config.Host.Address()))
			for _, node := range nodes {
				node.Cast(beacon.Statement{Kind: beacon.Here, Slot: n.slots.SlotAt(uint64(time.Now().UnixMilli()))})
			}
			time.Sleep(time.Second)
			known := append([]string{proposer.config.Host.Address()}, proposer.Status().Hubs.All...)
			return !slices.ContainsFunc(nodes, func(node *testNode) bool {
				return !slices.Contains(known, node.Status().Hubs.Hub) && !slices.Contains(known, node.config.Host.Address())
			})
		})
		if slices.Contains(proposer.Status().Hubs.All, listener.config.Host.Address()) {
			t.Error("a node that is no aggregator made itself a hub")
		}
	})
}

func TestEveryNodeLearnsOfItsHubsMates(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		// A key's last byte gives its group. All are in one, or the listener might draw a hub that has no mate.
		n := newTestNetwork(t, 128)
		n.secrets = slices.DeleteFunc(n.secrets, func(key *bls.SecretKey) bool { return key.PublicKey()[bls.PublicKeySize-1]%16 != 0 })[:4]
		n.committee = n.era(0, n.secrets)
		n.slots.SlotMs, n.peers = 1000, 4
		n.policy = route.Policy{FinalAggregators: 2, GroupAggregators: 2, GroupGapMs: 20, Lanes: true, Downlinks: true, Fanout: 16}
		var nodes []*testNode
		for i := range n.secrets {
			nodes = append(nodes, n.start(n.secrets[i:i+1], vfs.NewMem()))
		}
		listener := n.start(nil, vfs.NewMem())
		hubAt := func(address string) Hubs {
			for _, node := range nodes {
				if node.config.Host.Address() == address {
					return node.Status().Hubs
				}
			}
			return Hubs{}
		}
		knowsAPair := func(node *testNode) bool {
			hubs := node.Status().Hubs
			own := hubAt(hubs.Hub)
			return own.IsHub && !hubs.IsHub && len(hubs.HubMates) == 1 && hubAt(hubs.HubMates[0]).IsHub && slices.Equal(own.HubMates, hubs.HubMates)
		}
		p2ptest.Await(t, "a host and a node without validators each know a pair of hubs", func() bool {
			for _, node := range nodes {
				node.Cast(beacon.Statement{Kind: beacon.Here, Slot: n.slots.SlotAt(uint64(time.Now().UnixMilli()))})
			}
			time.Sleep(time.Second)
			return knowsAPair(listener) && slices.ContainsFunc(nodes, knowsAPair)
		})
		address := listener.config.Host.Address()
		for _, bad := range []string{"nowhere", strings.Repeat(address+" ", engineapi.HubMatesMax+1)} {
			if listener.receiveMates(nodes[0].config.Host.ID(), []byte(bad)) == nil {
				t.Errorf("it took the mates %q", bad)
			}
		}
	})
}
