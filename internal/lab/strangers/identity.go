package strangers

import (
	"encoding/binary"
	"net/netip"

	"github.com/larchmont-pay/larchmont/internal/platform/p2p"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

const (
	subnets = 4
	// identitiesMax is how many identities all strangers have between them. They are then used again.
	identitiesMax = 2048
)

func identity(number int) p2p.Identity {
	seed := binary.BigEndian.AppendUint32(nil, uint32(number%identitiesMax))
	return p2p.Identity(wire.Sum("larchmont/lab/stranger/v1", seed))
}

// Address is where a stranger is, on a network that can give it an address of its own.
func Address(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(11 + number%subnets), 0, 0, byte(1 + number/subnets%250)})
}

// CountAs returns the seam by which a node learns which subnet a stranger is in; see [p2p.Config].
// All processes of a rehearsal share an address, but anyone can work out the strangers' identities.
func CountAs() func(p2p.PeerID) netip.Addr {
	addresses := make(map[p2p.PeerID]netip.Addr, identitiesMax)
	for number := range identitiesMax {
		addresses[identity(number).PeerID()] = Address(number % subnets)
	}
	return func(id p2p.PeerID) netip.Addr { return addresses[id] }
}

// sourceAddress is where a stranger's HTTP calls come from. Linux answers to all of 127.0.0.0/8.
func sourceAddress(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(11 + number%subnets), 0, byte(1 + number/subnets%250)})
}
