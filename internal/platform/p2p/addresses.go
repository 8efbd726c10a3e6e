package p2p

import (
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	ma "github.com/multiformats/go-multiaddr"
)

// locationsMax is how many addresses are kept for a host that is not connected. libp2p dials that many at once,
// so false ones at which a dial hangs cannot keep the true one waiting.
const locationsMax = 8

// locations is libp2p's store of addresses. Any host can add to it, by what it says of itself or tells
// Kademlia of others, so it takes only such addresses as a node can have.
type locations struct {
	peerstore.Peerstore
	peerstore.CertifiedAddrBook
}

func newLocations() (locations, error) {
	store, err := pstoremem.NewPeerstore(pstoremem.WithMaxAddressesPerPeer(locationsMax))
	return locations{Peerstore: store, CertifiedAddrBook: store}, err
}

func (l locations) AddAddrs(id PeerID, named []ma.Multiaddr, lasts time.Duration) {
	l.Peerstore.AddAddrs(id, slices.DeleteFunc(slices.Clone(named), func(a ma.Multiaddr) bool { return !isLocation(a) }), lasts)
}
