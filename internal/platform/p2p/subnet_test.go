package p2p_test

import (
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

func TestOnlyTheHostThatDialledCountsItsPeerAsChosen(t *testing.T) {
	t.Parallel()
	address := netip.MustParseAddr("203.0.113.9")
	config := p2ptest.Config()
	config.CountAs = func(p2p.PeerID) netip.Addr { return address }
	called := p2ptest.New(t, config)
	caller := p2ptest.New(t, p2ptest.Config(called))
	p2ptest.Start(t, called.Run)
	p2ptest.Start(t, caller.Run)
	p2ptest.Await(t, "they are peers", arePeers(caller, called))
	want := p2p.Remote{ID: caller.ID(), Subnet: p2p.SubnetOf(address), IsPeer: true}
	if got := called.Remotes(); len(got) != 1 || got[0] != want {
		t.Errorf("the called host sees %+v, want %+v", got, want)
	}
	if got := caller.Remote(called.ID()); !got.Chosen {
		t.Errorf("the caller sees %+v", got)
	}
}
