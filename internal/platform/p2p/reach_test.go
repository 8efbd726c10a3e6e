package p2p

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
)

// countedDials listens as the system does, but only counts dials, so that nothing leaves the process.
type countedDials struct {
	net.ListenConfig
	dials atomic.Int32
}

func (c *countedDials) DialContext(context.Context, string, string) (net.Conn, error) {
	c.dials.Add(1)
	return nil, errors.New("it was only counted")
}

func addressAt(t *testing.T, identity Identity, hostPort string) string {
	t.Helper()
	address, err := identity.Address(hostPort)
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// idleHost is never run, so it dials only when the test says.
func idleHost(t *testing.T, config Config) *Host {
	t.Helper()
	config.Layer, config.Identity, config.Listen = "test", NewIdentity(), "127.0.0.1:0"
	h, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

func TestNoPeerCanMakeAHostDialFurtherInThanItsNetworkReaches(t *testing.T) {
	publicBoot := []string{addressAt(t, NewIdentity(), "203.0.113.1:7100")}
	for name, c := range map[string]struct {
		config Config
		inmost zone
	}{
		"behind NAT":             {Config{Advertise: "10.0.0.1:7100", BootNodes: publicBoot}, internet},
		"a public first node":    {Config{Advertise: "203.0.113.1:7100"}, internet},
		"a cluster's first node": {Config{Advertise: "10.0.0.1:7100"}, privateNetwork},
		"a devnet's first node":  {Config{}, thisMachine},
	} {
		for named, z := range map[string]zone{
			"203.0.113.9:1": internet, "[2001:db8::1]:1": internet,
			"10.9.0.2:1": privateNetwork, "100.64.0.1:1": privateNetwork, "[fd00::1]:1": privateNetwork,
			"127.0.0.1:1": thisMachine, "[::1]:1": thisMachine, "169.254.0.1:1": thisMachine,
		} {
			sockets := new(countedDials)
			c.config.Sockets = sockets
			h, address := idleHost(t, c.config), addressAt(t, NewIdentity(), named)
			id, _ := h.Learn(address) // As a hub's word does.
			_, _ = h.dial(t.Context(), id)
			learnt := sockets.dials.Swap(0) > 0

			asker, _ := parseContact(address)
			h.mu.Lock()
			h.table.admit(asker, 0, time.Now())
			h.mu.Unlock()
			ended, end := context.WithCancel(t.Context())
			end() // So that the answer does not wait.
			_, err := h.answerDialBack(ended, id, []byte(address))
			if back, want := sockets.dials.Load() > 0, z <= c.inmost; learnt != want || back != want || err != nil {
				t.Errorf("%s, told of %s: dialled %t, dialled back %t, %v", name, named, learnt, back, err)
			}
		}
	}
}

func TestNoSpellingTakesAnAddressOutOfItsZone(t *testing.T) {
	for spelt, want := range map[string]zone{
		"/ip6/::ffff:192.168.0.1": privateNetwork, "/ip6/::ffff:127.0.0.1": thisMachine, "/ip4/0.0.0.0": thisMachine, "/ip6/::": thisMachine,
	} {
		if got := zoneOf(ma.StringCast(spelt + "/tcp/1")); got != want {
			t.Errorf("%s is in zone %d", spelt, got)
		}
	}
}

func TestABootNodeIsDialledOnlyWhereItWasNamedAndOpensItsZoneToBothEnds(t *testing.T) {
	elsewhere := ma.StringCast("/ip4/127.0.0.1/tcp/1")
	for _, machine := range []string{"/ip4/127.0.0.1", "/dns4/localhost"} {
		boot := idleHost(t, Config{BootNodes: []string{addressAt(t, NewIdentity(), "127.0.0.1:2")}})
		port := boot.self.location[1].String()
		h := idleHost(t, Config{BootNodes: []string{addressAt(t, boot.config.Identity, machine+port)}})
		if h.reach.allows(t.Context(), boot.ID(), elsewhere) || h.reach.allows(t.Context(), boot.ID(), ma.StringCast("/ip4/0.0.0.0"+port)) ||
			boot.reach.allows(t.Context(), h.ID(), elsewhere) {
			t.Error("a zone is open before any handshake")
		}
		if _, err := h.Learn(h.config.BootNodes[0]); err != nil {
			t.Fatal(err)
		} else if err := h.libp2p.Connect(t.Context(), peer.AddrInfo{ID: boot.ID()}); err != nil { // It waits for the other end.
			t.Fatal(err)
		}
		if !h.reach.allows(t.Context(), "", elsewhere) || !boot.reach.allows(t.Context(), "", elsewhere) {
			t.Error("the handshake did not open its zone")
		}
	}
}

// A dial-back passes by the swarm, which is what resolves names and has their addresses judged.
func TestTheTransportItselfDialsNoName(t *testing.T) {
	if idleHost(t, Config{}).libp2p.Network().(*swarm.Swarm).TransportForDialing(ma.StringCast("/dns4/localhost/tcp/1")) != nil {
		t.Error("a dial-back could name a private address")
	}
}
