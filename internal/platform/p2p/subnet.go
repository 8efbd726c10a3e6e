package p2p

import (
	"crypto/sha256"
	"net/netip"

	"github.com/libp2p/go-libp2p/core/network"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

// A Subnet is a block of addresses that one party can easily own whole: an IPv4 /24 or an IPv6 /48.
// Identities cost nothing and subnets do, so whatever is scarce is shared out by subnet. It can be a map key.
type Subnet struct{ prefix netip.Prefix }

// SubnetOf returns the subnet that holds an address.
func SubnetOf(address netip.Addr) Subnet { return Subnet{mask(address.Unmap(), 24, 48)} }

// Group returns the wider block around a subnet, which is often one provider's: an IPv4 /16 or an
// IPv6 /32. Bitcoin Core calls it a network group. Peers of different groups are likely to be independent.
func (s Subnet) Group() Subnet { return Subnet{mask(s.prefix.Addr(), 16, 32)} }

func (s Subnet) String() string { return s.prefix.String() }

func mask(address netip.Addr, ipv4Bits, ipv6Bits int) netip.Prefix {
	if address.Is4() {
		return netip.PrefixFrom(address, ipv4Bits).Masked()
	}
	return netip.PrefixFrom(address, ipv6Bits).Masked()
}

// A Remote describes another host by what is costly for it to fake.
type Remote struct {
	ID     PeerID
	Subnet Subnet
	// IsPeer is false for a transient host, and for a host that is not connected.
	IsPeer bool
	// Chosen means that this host picked the peer and dialled it. Anyone can become a peer by calling,
	// so a decision that rests on what most peers say must count only the chosen ones. No two are of
	// one subnet, boot nodes aside. Only a host with nobody left to dial chooses among its callers.
	Chosen bool
}

// Remote describes a host. One that is neither a peer nor connected has the zero Subnet.
func (h *Host) Remote(id PeerID) Remote {
	if conns := h.libp2p.Network().ConnsToPeer(id); len(conns) > 0 {
		return h.remoteOn(conns[0])
	}
	return Remote{ID: id}
}

// Remotes describes each of the host's peers, in no particular order.
func (h *Host) Remotes() []Remote {
	var remotes []Remote
	for _, id := range h.Peers() {
		if remote := h.Remote(id); remote.IsPeer {
			remotes = append(remotes, remote)
		}
	}
	return remotes
}

func (h *Host) remoteOn(conn network.Conn) Remote {
	remote := Remote{ID: conn.RemotePeer(), Subnet: h.subnetOn(conn)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.table.entries[remote.ID]; e != nil {
		remote.IsPeer, remote.Chosen = e.isPeer(), e.isChosen()
	}
	return remote
}

// Origin is [Host.Remote] for one who wants the subnet as text.
func (h *Host) Origin(id PeerID) (origin string, isPeer bool) {
	remote := h.Remote(id)
	return remote.Subnet.String(), remote.IsPeer
}

// A payer is whom a rate limit is kept for. A peer has its own, since few of a subnet can be peers,
// and the transient hosts of a subnet share one.
type payer struct {
	id     PeerID
	subnet Subnet
}

func (r Remote) payer() payer {
	if r.IsPeer {
		return payer{id: r.ID}
	}
	return payer{subnet: r.Subnet}
}

func (h *Host) subnetOn(conn network.Conn) Subnet { return accountOf(conn).subnet }

// locate fills in the subnet that a contact's location is in.
func (h *Host) locate(c contact) contact {
	c.subnet = h.subnetAt(c.id, c.location)
	return c
}

// subnetAt returns the subnet that a host at a location counts as.
func (h *Host) subnetAt(id PeerID, location ma.Multiaddr) Subnet {
	if h.config.CountAs != nil {
		if address := h.config.CountAs(id); address.IsValid() {
			return SubnetOf(address)
		}
	}
	ip, err := manet.ToIP(location)
	address, _ := netip.AddrFromSlice(ip)
	switch {
	case h.config.TestNetwork, err == nil && ip.IsLoopback() && h.config.Proxy == "":
		return subnetOfItsOwn([]byte(id))
	case err != nil:
		return Subnet{} // Names are free, so all hosts that go by a name count as one subnet.
	case zoneOf(location) == privateNetwork:
		return subnetOfItsOwn(ip.To16()) // No stranger has such an address, and an operator's nodes share a block.
	}
	return SubnetOf(address)
}

// subnetOfItsOwn makes up a subnet, and a group, for a host whose address says nothing about its owner.
func subnetOfItsOwn(name []byte) Subnet {
	sum := sha256.Sum256(name)
	return SubnetOf(netip.AddrFrom16([16]byte(sum[:16])))
}
