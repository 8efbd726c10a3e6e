package rehearse

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
)

// port is an offset within a node's block of ports.
type port int

const (
	apiPort port = iota
	enginePeerPort
	consensusPeerPort
	engineAdminPort
	consensusAdminPort
	engineProxyPort
	consensusProxyPort
	timePort
	portsPerNode = 8
)

const (
	loopback = "127.0.0.1"
	// On many hosts ports are fixed, and low enough for a strict firewall.
	fixedPortsFrom, fixedPortsBelow = 10000, 16384
)

// layout says where every node listens.
type layout struct {
	// listenIP is where the ports that other hosts use are bound.
	listenIP  string
	ips       []string
	firstPort []int
	peerNodes map[string]int
	claim     ports.Claim
}

func (l *layout) at(ip string, node int, p port) string {
	return net.JoinHostPort(ip, strconv.Itoa(l.firstPort[node]+int(p)))
}

// public is how any host reaches a node's port, and private how its own host does.
func (l *layout) public(node int, p port) string  { return l.at(l.ips[node], node, p) }
func (l *layout) private(node int, p port) string { return l.at(loopback, node, p) }

func (l *layout) multiaddr(ip string, node int, p port) string {
	return fmt.Sprintf("/ip4/%s/tcp/%d", ip, l.firstPort[node]+int(p))
}

func (l *layout) add(ip string, firstPort int) {
	node := len(l.ips)
	l.ips, l.firstPort = append(l.ips, ip), append(l.firstPort, firstPort)
	l.peerNodes[l.public(node, enginePeerPort)] = node
	l.peerNodes[l.public(node, consensusPeerPort)] = node
}

func (l *layout) urls(address func(int, port) string, p port) []string {
	urls := make([]string, len(l.ips))
	for node := range urls {
		urls[node] = "http://" + address(node, p)
	}
	return urls
}

func (l *layout) release() { l.claim.Release() }

func oneHostLayout(nodes int) (*layout, error) {
	l := &layout{listenIP: loopback, peerNodes: map[string]int{}}
	for range nodes {
		first, err := l.claim.Take(portsPerNode)
		if err != nil {
			l.release()
			return nil, fmt.Errorf("%w, or spread them with --hosts", err)
		}
		l.add(loopback, first)
	}
	return l, nil
}

// ownAddressLayout gives each node an address, and ports, that no other has.
func ownAddressLayout(address func(node int) string, nodes int) *layout {
	l := &layout{listenIP: "0.0.0.0", peerNodes: map[string]int{}}
	for node := range nodes {
		l.add(address(node), fixedPortsFrom+node*portsPerNode)
	}
	return l
}

// manyHostsLayout follows from the plan alone. Hosts that are really one machine get different ports.
func manyHostsLayout(ctx context.Context, p *plan.Plan, names []string) (*layout, error) {
	ips := make([]netip.Addr, len(names))
	everywhere := false
	for i, name := range names {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return nil, fmt.Errorf("host %q needs an IPv4 address: %w", name, err)
		}
		// A machine's own name is often listed on loopback too, and first.
		for _, ip := range found {
			if !ips[i].IsValid() || ips[i].IsLoopback() {
				ips[i] = ip.Unmap()
			}
		}
		everywhere = everywhere || !ips[i].IsLoopback()
	}
	l := &layout{listenIP: loopback, peerNodes: map[string]int{}}
	if everywhere {
		l.listenIP = "0.0.0.0"
	}
	placed := map[string]int{}
	// Strangers listen on the first host, as if they were further nodes.
	for _, node := range slices.Concat(p.Nodes, make([]plan.Node, strangersIn(p.Faults))) {
		ip := ips[node.Host].String()
		if ips[node.Host].IsLoopback() {
			if everywhere {
				return nil, fmt.Errorf("host %q is on loopback, where the others cannot reach it; give its address", names[node.Host])
			}
			ip = loopback
		}
		first := fixedPortsFrom + placed[ip]*portsPerNode
		if placed[ip]++; first+portsPerNode > fixedPortsBelow {
			return nil, errors.New("too many nodes for each machine; use more hosts")
		}
		l.add(ip, first)
	}
	return l, nil
}
