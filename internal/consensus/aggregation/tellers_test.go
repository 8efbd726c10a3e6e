package aggregation

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/aggregation/route"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestANodeAddsUpTheTellersSums(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 20)
		n.slots.SlotMs, n.peers = 1000, 4
		n.policy = route.Policy{FinalAggregators: 1, GroupAggregators: 1, GroupGapMs: 20, Rows: 2, Tellers: 2, Fanout: 16}
		var hosts []*testNode
		for i := range n.secrets {
			hosts = append(hosts, n.start(n.secrets[i:i+1], vfs.NewMem()))
		}
		listener, round := n.start(nil, vfs.NewMem()), beacon.Round(0)
		p2ptest.Await(t, "a node without validators has taken the shortcut", func() bool {
			round++
			s := beacon.Statement{
				Kind: beacon.Finalize, Position: beacon.Position{Round: round}, Block: wire.Hash{1}, Slot: n.slots.SlotAt(uint64(time.Now().UnixMilli())),
			}
			listener.SetPosition(s.Position, n.committee, noSalts)
			for _, host := range hosts {
				host.SetPosition(s.Position, n.committee, noSalts)
				host.Cast(s)
			}
			time.Sleep(time.Second)
			return listener.Status().Shortcuts > 0
		})
	})
}

func TestAHostThatKnowsNothingOfTellersIsSentNothingOfTheirs(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := newTestNetwork(t, 2)
		node := n.start(n.secrets[:1], vfs.NewMem())
		older, heard := p2ptest.New(t, p2ptest.Config(node.config.Host)), make(chan []byte, 1024)
		older.Stream(p2p.StreamConfig{Name: "votes/1", MessageBytesMax: route.MessageBytesMax, Handle: func(_ p2p.PeerID, message []byte) error {
			heard <- message
			return nil
		}})
		p2ptest.Start(t, older.Run)
		p2ptest.Await(t, "they meet", func() bool { return slices.Contains(node.config.Host.Peers(), older.ID()) })
		to := []route.Peer{route.Peer(older.ID())}
		node.order(func(l *loop) {
			l.act(route.Output{Sends: []route.Send{
				{To: to, Message: route.Message{Purpose: route.Subscribe}}, {To: to, Message: route.Message{Purpose: route.Listen}},
			}})
		})
		var first route.Message
		if err := wire.Unmarshal(<-heard, &first); err != nil || first.Purpose != route.Listen {
			t.Errorf("it was sent %v: %v", first, err)
		}
	})
}
