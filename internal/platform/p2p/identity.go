package p2p

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
)

// PeerID names a host. It is derived from the host's Identity.
type PeerID = peer.ID

// Identity is the Ed25519 seed with which a host proves its PeerID. Any 32
// bytes will do, so a test network can derive its identities and know every
// address before a node starts.
type Identity [ed25519.SeedSize]byte

// NewIdentity returns a random identity.
func NewIdentity() Identity {
	var identity Identity
	_, _ = rand.Read(identity[:]) // Documented never to fail.
	return identity
}

// PeerID returns the name of a host that has this identity.
func (i Identity) PeerID() PeerID {
	id, err := peer.IDFromPrivateKey(i.key())
	if err != nil {
		panic(fmt.Sprintf("p2p: every Ed25519 key has a peer id: %v", err))
	}
	return id
}

// Sign signs a message with the key that the host's PeerID contains. The message
// must be hashed under a domain of its own, since handshakes use the same key.
func (h *Host) Sign(message []byte) []byte {
	return ed25519.Sign(ed25519.NewKeyFromSeed(h.config.Identity[:]), message)
}

func (i Identity) key() crypto.PrivKey {
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(i[:]))
	if err != nil {
		panic(fmt.Sprintf("p2p: every seed makes an Ed25519 key: %v", err))
	}
	return key
}

// Address returns the multiaddress by which others reach the host that has this
// identity and listens at hostPort, such as /ip4/10.0.0.1/tcp/7100/p2p/12D3Koo….
func (i Identity) Address(hostPort string) (string, error) {
	location, err := parseLocation(hostPort)
	if err != nil {
		return "", err
	}
	return contact{id: i.PeerID(), location: location}.String(), nil
}

// AddressPeer returns the peer that an address names.
func AddressPeer(address string) (PeerID, error) {
	c, err := parseContact(address)
	return c.id, err
}

// A contact is a host and the one place where it listens.
type contact struct {
	id       PeerID
	location ma.Multiaddr
	// subnet is where it has been seen, or failing that where its location is.
	subnet Subnet
}

func (c contact) String() string { return c.location.String() + "/p2p/" + c.id.String() }

func parseContact(address string) (contact, error) {
	info, err := peer.AddrInfoFromString(address)
	if err != nil || len(info.Addrs) != 1 || !isLocation(info.Addrs[0]) {
		return contact{}, fmt.Errorf("%.200q is not a peer address; write it like /ip4/10.0.0.1/tcp/7100/p2p/12D3Koo…", address)
	}
	return contact{id: info.ID, location: info.Addrs[0]}, nil
}

// isLocation reports whether an address is a machine and a TCP port.
func isLocation(address ma.Multiaddr) bool {
	return len(address) == 2 && address[1].Code() == ma.P_TCP && isMachine(address[0])
}

// isMachine reports whether the first part of an address is an IP address or a host name. A multiaddress
// can hold any text of any length, and a host passes its callers' addresses on in answers of limited size.
func isMachine(part ma.Component) bool {
	const (
		nameBytesMax = 253
		nameLetters  = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	)
	switch part.Code() {
	case ma.P_IP4, ma.P_IP6:
		return true
	case ma.P_DNS, ma.P_DNS4, ma.P_DNS6:
		return len(part.Value()) <= nameBytesMax && strings.Trim(part.Value(), nameLetters) == ""
	}
	return false
}

// parseLocation reads host:port, or the same as a multiaddress.
func parseLocation(hostPort string) (ma.Multiaddr, error) {
	if strings.HasPrefix(hostPort, "/") {
		return ma.NewMultiaddr(hostPort)
	}
	name, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, fmt.Errorf("%q is not host:port: %w", hostPort, err)
	}
	if name == "" {
		name = "0.0.0.0"
	}
	family := "dns"
	if ip, err := netip.ParseAddr(name); err == nil {
		family = "ip6"
		if ip.Is4() {
			family = "ip4"
		}
	}
	location, err := ma.NewMultiaddr("/" + family + "/" + name + "/tcp/" + port)
	if err != nil {
		return nil, fmt.Errorf("%q is not host:port: %w", hostPort, err)
	}
	return location, nil
}
