package txgossip

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// onNarrowLines returns five nodes that are all peers, and a way to cut the last one off.
func onNarrowLines(t *testing.T) (nodes []*node, cut func() (heal func())) {
	const count, delay = 5, 50 * time.Millisecond
	address := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", 1000+i) }
	layout := link.Layout{Nodes: map[string]int{}, BitsPerSecond: 4e6, Delays: link.Range{Min: delay, Max: delay}}
	for i := range count {
		layout.Nodes[address(i)] = i
	}
	memory := link.NewMemory(layout)
	for i := range count {
		config := p2ptest.Config()
		config.Listen = address(i)
		config.Sockets = memory.Plug(link.Owner{Address: netip.MustParseAddr("127.0.0.1"), Node: i, Layer: link.Engine})
		for _, other := range nodes {
			config.BootNodes = append(config.BootNodes, other.host.Address())
		}
		nodes = append(nodes, startNode(t, config))
	}
	for _, n := range nodes {
		p2ptest.Await(t, "all are peers", func() bool { return len(n.host.Peers()) == count-1 })
	}
	return nodes, func() func() {
		return memory.Impose(&link.Rule{Targets: map[int]bool{count - 1: true}, Layers: link.Engine})
	}
}

func TestNoQueueOfOldTransfersBuildsUpForAPeerWhoseLineStalls(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		const transfers, every = 2800, 2500 * time.Microsecond // The stall is too short to end a connection.
		nodes, cut := onNarrowLines(t)
		stalled := nodes[4]
		stalled.isBehind.Store(true) // So it takes up no offer.
		heal := cut()
		for i := range transfers {
			transfer, _ := signed(i + 1)
			nodes[0].submit(t, transfer)
			time.Sleep(every)
		}
		heal()
		if time.Sleep(10 * time.Second); stalled.pool.Len() > transfers*2/3 || nodes[1].pool.Len() != transfers {
			t.Errorf("of %d transfers the stalled peer was sent %d, and another %d", transfers, stalled.pool.Len(), nodes[1].pool.Len())
		}
		transfer, id := signed(transfers + 1)
		nodes[0].submit(t, transfer)
		if time.Sleep(time.Second); !stalled.pool.Has(id) {
			t.Error("it is not sent new ones")
		}
		stalled.isBehind.Store(false)
		p2ptest.Await(t, "it has the old ones too", func() bool { return stalled.pool.Len() == transfers+1 })
	})
}

func TestANodeThatLostEveryPeerHearsOnlyTwoUntilItIsAtTheHead(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		nodes, cut := onNarrowLines(t)
		returner := nodes[4]
		returner.isSyncing.Store(true)
		heal := cut()
		p2ptest.Await(t, "it is alone", func() bool { return len(returner.host.Peers()) == 0 })
		heal()
		p2ptest.Await(t, "it is back", func() bool { return len(returner.host.Peers()) == 4 })
		for _, want := range []int{2, 4} {
			transfer, _ := signed(want)
			nodes[0].submit(t, transfer)
			time.Sleep(4 * time.Second)
			heard := 0
			for _, n := range nodes[:4] {
				if n.mu.Lock(); !n.sender(returner.host.ID()).asksQuiet {
					heard++
				}
				n.mu.Unlock()
			}
			if returner.isSyncing.Store(false); heard != want {
				t.Errorf("it hears %d peers, want %d", heard, want)
			}
		}
	})
}
