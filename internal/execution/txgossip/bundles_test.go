package txgossip

import (
	"slices"
	"sync"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/execution/txgossip/plumtree"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestBundlesArePushedToEveryPeerAndAskedOfTheSecondRelease(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := startNode(t, p2ptest.Config())
		peer := p2ptest.New(t, p2ptest.Config(n.host))
		var mu sync.Mutex
		var kinds []bool // Of what was pushed: whether each is a bundle.
		peer.Stream(p2p.StreamConfig{Name: streamName, MessageBytesMax: plumtree.MessageBytesMax, Handle: func(_ p2p.PeerID, message []byte) error {
			mu.Lock()
			defer mu.Unlock()
			m, err := plumtree.Decode(message)
			for i := 0; err == nil && i < len(m.Pushes); i++ {
				var transfer ledger.Transfer
				err = wire.Unmarshal(m.Pushes[i].Encoded, &transfer)
				kinds = append(kinds, transfer.Bundle != nil)
			}
			return err
		}})
		asked := peer.Stream(p2p.StreamConfig{Name: "bundles/1"})
		p2ptest.Start(t, peer.Run)
		p2ptest.Await(t, "it has joined, and seen that the node takes bundles", func() bool { return len(n.host.Peers()) > 0 && asked.ListedBy(n.host.ID()) })

		bundle := ledger.Transfer{Bundle: new(ledger.Bundle)}
		bundle.Signature = bundle.Bundle.Seal()
		p2ptest.Await(t, "a plain transfer has come after the bundle", func() bool {
			n.mu.Lock()
			n.router.Supply(plumtree.Peer(peer.ID()), [][]byte{wire.MustMarshal(&bundle), wire.MustMarshal(&ledger.Transfer{Memo: make([]byte, 8)})})
			n.mu.Unlock()
			n.nudge()
			mu.Lock()
			defer mu.Unlock()
			return slices.Contains(kinds, false)
		})
		mu.Lock()
		if !slices.Contains(kinds, true) {
			t.Errorf("it was pushed %v", kinds)
		}
		mu.Unlock()
	})
}
