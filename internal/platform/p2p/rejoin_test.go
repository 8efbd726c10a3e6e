//go:build slow

package p2p_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Sides are real hosts with default settings, each at a public address in a group of its own. Even hosts are on
// one side of its cut, and odd ones on the other.
type sides struct {
	t      *testing.T
	memory *link.Memory
	dir    string
	boot   []string
	nodes  []*sideNode

	mu       sync.Mutex
	cut      bool
	crossing []net.Conn
}

type sideNode struct {
	identity p2p.Identity
	host     *p2p.Host
	stop     func()
}

type sideSockets struct {
	*link.Plug

	network *sides
	side    int
}

func (s sideSockets) DialContext(ctx context.Context, kind, address string) (net.Conn, error) {
	n, crosses := s.network, int(netip.MustParseAddrPort(address).Port())%2 != s.side
	n.mu.Lock()
	cut := n.cut
	n.mu.Unlock()
	if crosses && cut {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := s.Plug.DialContext(ctx, kind, address)
	if err == nil && crosses {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.crossing = append(n.crossing, conn)
	}
	return conn, err
}

func withSides(t *testing.T, hosts, bootNodes int, test func(*sides)) {
	p2ptest.Bubble(t, func(t *testing.T) {
		n := &sides{t: t, memory: link.NewMemory(link.Layout{}), dir: t.TempDir()}
		for i := range hosts {
			n.nodes = append(n.nodes, &sideNode{identity: p2p.NewIdentity()})
			if i < bootNodes {
				address, _ := n.nodes[i].identity.Address(n.address(i).String())
				n.boot = append(n.boot, address)
			}
		}
		for i := range hosts {
			n.start(i)
			time.Sleep(200 * time.Millisecond)
		}
		time.Sleep(2 * time.Minute)
		test(n)
	})
}

func (n *sides) address(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{60, byte(i), 0, 1}), uint16(1000+i))
}

func (n *sides) file(i int) string { return filepath.Join(n.dir, fmt.Sprint(i)) }

func (n *sides) start(i int) {
	node, at := n.nodes[i], n.address(i)
	plug := n.memory.Plug(link.Owner{Address: at.Addr(), Delay: 10 * time.Millisecond})
	node.host = p2ptest.New(n.t, p2p.Config{
		Layer: "test", Identity: node.identity, Listen: at.String(), BootNodes: n.boot, PeersFile: n.file(i),
		Sockets: sideSockets{plug, n, i % 2},
	})
	node.stop = p2ptest.Start(n.t, node.host.Run)
}

func (n *sides) setCut(cut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut = cut; cut {
		for _, conn := range n.crossing {
			_ = conn.Close()
		}
	}
}

func (n *sides) linksAcross() (count int) {
	for i := 0; i < len(n.nodes); i += 2 {
		for j := 1; j < len(n.nodes); j += 2 {
			if arePeers(n.nodes[i].host, n.nodes[j].host)() {
				count++
			}
		}
	}
	return count
}

// The network is cut in two, and each host is restarted in its turn while the cut lasts. The cut then heals.
func rejoinAfterACut(t *testing.T, restart bool) {
	const hosts, bootNodes = 48, 2 // Each side can fill its own places, and had one boot node.
	withSides(t, hosts, bootNodes, func(n *sides) {
		n.nodes[0].stop()
		n.nodes[1].stop()
		time.Sleep(time.Minute)
		before := n.linksAcross()
		n.setCut(true)
		time.Sleep(time.Minute)
		for i := bootNodes; i < hosts && restart; i++ {
			n.nodes[i].stop()
			n.start(i)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		n.setCut(false)
		for waited := 0; n.linksAcross() == 0; waited++ {
			if waited == 3 {
				n.t.Fatalf("the two sides had %d links before the cut, and have none three minutes after it healed", before)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSidesOfACutRejoinWithoutBootNodes(t *testing.T) {
	t.Run("that kept running", func(t *testing.T) { rejoinAfterACut(t, false) })
	t.Run("that restarted in it", func(t *testing.T) { rejoinAfterACut(t, true) })
}
