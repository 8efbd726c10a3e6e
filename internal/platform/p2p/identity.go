package p2p

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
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

// LoadIdentity reads the identity kept at path, and makes one if there is none.
func LoadIdentity(path string) (Identity, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		identity := NewIdentity()
		return identity, identity.Save(path)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("read the peer identity: %w", err)
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != len(Identity{}) {
		return Identity{}, fmt.Errorf("%s does not hold 64 hex digits; restore it, or delete it to get a new peer id", path)
	}
	return Identity(seed), nil
}

// Save writes the identity to a file that only its owner can read.
func (i Identity) Save(path string) error {
	if err := replaceFile(path, []byte(hex.EncodeToString(i[:])+"\n")); err != nil {
		return fmt.Errorf("save the peer identity: %w", err)
	}
	return nil
}

// PeerID returns the name of a host that has this identity.
func (i Identity) PeerID() PeerID {
	id, err := peer.IDFromPrivateKey(i.key())
	if err != nil {
		panic(fmt.Sprintf("p2p: every Ed25519 key has a peer id: %v", err))
	}
	return id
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
	location, err := parseHostPort(hostPort)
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
}

func (c contact) String() string { return c.location.String() + "/p2p/" + c.id.String() }

func parseContact(address string) (contact, error) {
	info, err := peer.AddrInfoFromString(address)
	if err != nil || len(info.Addrs) != 1 || len(info.Addrs[0]) != 2 || info.Addrs[0][1].Code() != ma.P_TCP {
		return contact{}, fmt.Errorf("%.200q is not a peer address; write it like /ip4/10.0.0.1/tcp/7100/p2p/12D3Koo…", address)
	}
	return contact{id: info.ID, location: info.Addrs[0]}, nil
}

func parseHostPort(hostPort string) (ma.Multiaddr, error) {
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

// replaceFile leaves either the old content or the new, whenever it is cut off.
func replaceFile(path string, content []byte) error {
	draft, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
