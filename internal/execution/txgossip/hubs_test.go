package txgossip

import (
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// The source's own hub is another than the user's, and no two nodes are peers.
func TestATransferGoesToAHubsMateAndDownToItsUser(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		var nodes [4]*node
		for i := range nodes {
			nodes[i] = startNode(t, p2ptest.Config())
			p2ptest.RefusePeers(nodes[i].host)
		}
		source, hub, mate, user := nodes[0], nodes[1], nodes[2], nodes[3]
		source.hubs.Store(engineapi.Hubs{Hub: hub.host.Address(), HubMates: []string{mate.host.Address()}})
		mate.hubs.Store(engineapi.Hubs{IsHub: true})
		user.hubs.Store(engineapi.Hubs{Hub: mate.host.Address()})
		var sent, far []wire.Hash
		p2ptest.Await(t, "the user has one of the source's", func() bool {
			var busy plumtree.Message
			for range 100 {
				transfer, id := signed(1 + len(sent) + len(far))
				encoded := wire.MustMarshal(&transfer)
				far, busy.Pushes = append(far, id), append(busy.Pushes, plumtree.Push{Encoded: encoded, Hops: 4})
			}
			if err := mate.receive("peer", busy.Encode()); err != nil {
				t.Fatal(err)
			}
			transfer, id := signed(1 + len(sent) + len(far))
			source.submit(t, transfer)
			sent = append(sent, id)
			time.Sleep(200 * time.Millisecond)
			return slices.ContainsFunc(sent, user.pool.Has)
		})
		if slices.ContainsFunc(far, user.pool.Has) || len(user.host.Peers()) > 0 {
			t.Error("the user has more than what its hub heard at first hand")
		}
	})
}
