package rehearse

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/netns"
	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

// hosts carries out [Options.TCP], with a namespace for each node. As the lab's sockets, it calls a node from inside
// that node's namespace, so clients meet neither delay nor loss, as in any other rehearsal.
type hosts struct {
	all      []link.Host
	releases []func()
}

// checkTCP refuses what cannot be played with these links.
func (r *run) checkTCP() error {
	switch {
	case r.TCP == "" && slices.ContainsFunc(r.Scenario.Faults, func(f scenario.Fault) bool { return f.Burst.Duration > 0 || f.Action == scenario.Jitter }):
		return errors.New("jitter and bursts of loss strike packets, so they need real TCP: rehearse with --tcp cubic")
	case r.TCP != "" && (r.manyHosts() || r.RealDelay || r.Stage != nil):
		return errors.New("--tcp makes its own network on one machine, so it goes with neither --hosts nor --real-delay")
	case r.TCP != "" && strangersIn(r.plan.Faults) > 0:
		return errors.New("strangers have no namespaces of their own, so leave out --tcp or that fault")
	}
	return nil
}

// hostAddress gives each node a subnet of its own. Nothing outside the namespaces can reach one, or be reached.
func hostAddress(node int) string {
	return netip.AddrFrom4([4]byte{10, byte(node), byte(node >> 8), 1}).String()
}

func (h *hosts) make(l *layout, nodes []plan.Node, congestion string) error {
	for node := range nodes {
		host := link.Host{
			Address:    netip.MustParseAddr(l.ips[node]),
			EnginePort: uint16(l.firstPort[node] + int(enginePeerPort)), ConsensusPort: uint16(l.firstPort[node] + int(consensusPeerPort)),
		}
		namespace, release, err := netns.New(host.Address, congestion)
		if err != nil {
			return fmt.Errorf("--tcp %s: %w", congestion, err)
		}
		host.Namespace, h.releases = namespace, append(h.releases, release)
		h.all = append(h.all, host)
	}
	return nil
}

func (h *hosts) release() {
	for _, release := range h.releases {
		release()
	}
}

// command runs one in a node's namespace, if it has one.
func (h *hosts) command(node int, command ...string) []string {
	if len(h.all) == 0 {
		return command
	}
	return h.all[node].Namespace.Command(command)
}

// inside calls a function in the namespace of the node that has an address's port.
func (h *hosts) inside(address string, do func() error) error {
	parsed, err := netip.ParseAddrPort(address)
	offset := int(parsed.Port()) - fixedPortsFrom
	if err != nil || offset < 0 || offset/portsPerNode >= len(h.all) {
		return fmt.Errorf("%s is no node's address", address)
	}
	return h.all[offset/portsPerNode].Namespace.Do(do)
}

func (h *hosts) DialContext(ctx context.Context, kind, address string) (conn net.Conn, err error) {
	err = h.inside(address, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, kind, address) // One address is dialled on this goroutine.
		return err
	})
	return conn, err
}

func (h *hosts) Listen(ctx context.Context, kind, address string) (listener net.Listener, err error) {
	err = h.inside(address, func() (err error) {
		listener, err = new(net.ListenConfig).Listen(ctx, kind, address)
		return err
	})
	return listener, err
}
