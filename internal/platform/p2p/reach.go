package p2p

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// A zone is where an address has meaning. Each lies inside the one before.
type zone int

const (
	internet zone = iota
	privateNetwork
	thisMachine // Also this link, where a cloud serves a machine its credentials.
)

// zoneOf puts a name on the internet. libp2p resolves one first, and asks about each of its addresses.
func zoneOf(location ma.Multiaddr) zone {
	ip, err := manet.ToIP(location)
	if err != nil {
		return internet
	}
	plain, _ := manet.FromIP(ip) // An IPv4 address can be spelt as an IPv6 one.
	switch {
	case !ip.IsGlobalUnicast():
		return thisMachine
	case manet.IsPrivateAddr(plain):
		return privateNetwork
	}
	return internet
}

// reach decides which addresses a host dials. Strangers name nearly all of them, in referrals, look-ups, host records,
// hubs' words and dial-backs, and must not get to make it call whatever listens behind its firewall.
//
// So a host dials into a zone only once it has seen that its network reaches there: it has shaken hands with a node
// in that zone, or in one inside it. Only its boot nodes, which its operator named, need no such sign (journal/whom-to-dial.md).
type reach struct {
	entered [thisMachine + 1]atomic.Bool
	boot    []contact
}

func (r *reach) enter(inmost zone) {
	for z := range inmost + 1 {
		r.entered[z].Store(true)
	}
}

func (r *reach) allows(ctx context.Context, id PeerID, location ma.Multiaddr) bool {
	z := zoneOf(location)
	return z == internet || r.entered[z].Load() ||
		slices.ContainsFunc(r.boot, func(boot contact) bool { return boot.id == id && boot.isAt(ctx, location) })
}

// isAt reports whether an IP address and port are the contact's location, or what that resolves to.
func (c contact) isAt(ctx context.Context, location ma.Multiaddr) bool {
	if !isLocation(location) || !c.location[1].Equal(&location[1]) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	ip, _ := manet.ToIP(location)
	found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", c.location[0].Value()) // An IP address costs no query.
	return slices.ContainsFunc(found, func(a netip.Addr) bool { return ip.Equal(a.AsSlice()) })
}

// openReach enters the zones that the host's own settings put it in.
func (h *Host) openReach() {
	switch {
	case h.config.TestNetwork:
		h.reach.enter(thisMachine)
	case len(h.reach.boot) == 0: // A network's first node must find its old peers after a restart.
		h.reach.enter(zoneOf(h.self.location))
	}
}

// gater is what libp2p asks before it dials or accepts.
type gater struct {
	*bans
	host *Host
}

func (g gater) InterceptAddrDial(id PeerID, location ma.Multiaddr) bool {
	return g.bans.InterceptAddrDial(id, location) && g.host.reach.allows(g.host.life, id, location)
}
