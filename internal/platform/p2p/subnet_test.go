package p2p_test

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestAddressesFallIntoSubnetsAndGroups(t *testing.T) {
	for address, want := range map[string][2]string{
		"203.0.113.9":        {"203.0.113.0/24", "203.0.0.0/16"},
		"::ffff:203.0.113.9": {"203.0.113.0/24", "203.0.0.0/16"},
		"2001:db8:1:2::3":    {"2001:db8:1::/48", "2001:db8::/32"},
	} {
		subnet := p2p.SubnetOf(netip.MustParseAddr(address))
		if got := [2]string{subnet.String(), subnet.Group().String()}; got != want {
			t.Errorf("%s: got %v, want %v", address, got, want)
		}
	}
}

func TestTheTransientHostsOfOneSubnetShareItsConnectionsAndOneAllowance(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		address := netip.MustParseAddr("203.0.113.9")
		config := p2ptest.Config()
		config.CountAs = func(p2p.PeerID) netip.Addr { return address }
		victim := p2ptest.New(t, config)
		serveEcho(victim)
		p2ptest.Start(t, victim.Run)
		connected, answered := 0, 0
		for range 30 {
			guest := p2ptest.New(t, p2ptest.Config())
			if _, err := guest.Learn(victim.Address()); err != nil {
				t.Fatal(err)
			}
			_, err := serveEcho(guest).Request(t.Context(), victim.ID(), nil)
			if err == nil {
				answered++
			}
			if err == nil || errors.Is(err, p2p.ErrBusy) {
				connected++
			}
		}
		if connected != 24 || answered != 3 {
			t.Errorf("%d transient hosts of one subnet connected, and %d were answered within an allowance of 3", connected, answered)
		}
	})
}

func TestAHostThatWasOnlyCalledChoosesItsCaller(t *testing.T) {
	p2ptest.Bubble(t, func(t *testing.T) {
		called := p2ptest.New(t, p2ptest.Config())
		caller := p2ptest.New(t, p2ptest.Config(called))
		p2ptest.Start(t, called.Run)
		p2ptest.Start(t, caller.Run)
		p2ptest.Await(t, "each has chosen the other", func() bool {
			return caller.Remote(called.ID()).Chosen && called.Remote(caller.ID()).Chosen
		})
	})
}
