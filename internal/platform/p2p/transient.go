package p2p

import (
	"context"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"golang.org/x/time/rate"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

// Gossipsub and Kademlia open and read their own streams, and treat every connection alike. Each is
// therefore given a view of the host whose streams hold strangers to their subnet's share.

const (
	// A small packet is enough for a transient host to say which topics it has joined.
	smallPacketBytesMax = 8 << 10
	// The uninvited transient hosts of a subnet may send gossipsub this many packets together.
	transientPacketsPerSecond, transientPacketsBurst = 50, 200
	// An author sends its message to every connection. The uninvited transient hosts of a subnet get this many
	// of over 1 KB together, or they could make a proposer spend its slot on copies.
	transientCopiesPerSecond, transientCopiesBurst = 1, 2
	// Of packets that are larger than any ordinary day's block, all such hosts together get only this many. Some fifty
	// aggregators call each proposer, and a full block's copies would take a narrow line over two seconds.
	largePacketBytes                       = 32 << 10
	largeCopiesPerSecond, largeCopiesBurst = 2, 4
	// A subnet may send Kademlia this many bytes, which is some ten questions a second.
	lookUpBytesPerSecond, lookUpBytesBurst = 512, 4 << 10
	// Kademlia's own limit is 4 MiB either way. A question names one key, and an answer lists a bucket of
	// hosts, each of which Kademlia cuts to 8 KiB.
	lookUpQuestionBytesMax = 1 << 10
	lookUpAnswerBytesMax   = (kademliaBucketSize + 2) * 8 << 10
)

type gossipHost struct {
	host.Host

	owner           *Host
	packets, copies *fairshare.Rates[Subnet]
	largeCopies     *rate.Limiter

	speakers speakers
}

func newGossipHost(h *Host) *gossipHost {
	return &gossipHost{
		Host: h.libp2p, owner: h,
		packets: fairshare.NewRates[Subnet](transientPacketsPerSecond, transientPacketsBurst),
		copies:  fairshare.NewRates[Subnet](transientCopiesPerSecond, transientCopiesBurst),

		largeCopies: rate.NewLimiter(largeCopiesPerSecond, largeCopiesBurst),
	}
}

func (g *gossipHost) wrap(stream network.Stream) *gossipStream {
	return &gossipStream{Stream: stream, host: g, subnet: g.owner.subnetOn(stream.Conn()), account: accountOf(stream.Conn())}
}

func (g *gossipHost) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	g.Host.SetStreamHandler(name, func(stream network.Stream) {
		leave, entered := g.speakers.enter(g.owner.life, stream.Conn())
		if !entered {
			_ = stream.Reset()
			return
		}
		defer leave()
		handle(g.wrap(stream))
	})
}

func (g *gossipHost) NewStream(ctx context.Context, id PeerID, names ...protocol.ID) (network.Stream, error) {
	stream, err := g.Host.NewStream(ctx, id, names...)
	if err != nil {
		return nil, err
	}
	return g.owner.audience.add(g.wrap(stream)), nil
}

// A gossipStream carries packets, each after its length as a varint.
type gossipStream struct {
	network.Stream

	host    *gossipHost
	subnet  Subnet
	packets packetReader
	// account is charged for the packet that is arriving.
	account *account
	charged int
}

func (s *gossipStream) isUninvited() bool { return !s.host.owner.Heeds(s.Conn().RemotePeer()) }

func (s *gossipStream) isDedicated() bool {
	id := s.Conn().RemotePeer()
	return s.host.owner.audience.dedicates(id) && !s.host.owner.isPeer(id)
}

// Write is given one whole packet at a time.
func (s *gossipStream) Write(packet []byte) (int, error) {
	if len(packet) > unpacedBytesMax && (s.isDedicated() || s.isUninvited() && !s.affordsCopy(len(packet))) {
		return len(packet), nil
	}
	return s.Stream.Write(packet)
}

func (s *gossipStream) affordsCopy(bytes int) bool {
	return s.host.copies.Of(s.subnet).Allow() && (bytes <= largePacketBytes || s.host.largeCopies.Allow())
}

// Read skips the large packets of an uninvited transient host. Gossipsub would read each into memory whole,
// before [Host.prefilter] could drop its messages.
func (s *gossipStream) Read(p []byte) (int, error) {
	n, err := s.packets.read(s.Stream, p, func(bytes uint64) (keep bool, err error) {
		switch {
		case bytes > packetBytesMax: // Gossipsub refuses it by itself.
			return true, nil
		case s.isUninvited():
			return bytes <= smallPacketBytesMax, s.host.packets.Of(s.subnet).Wait(s.account.life)
		}
		s.charged = int(bytes)
		s.account.charge(s.charged)
		return true, nil
	})
	if err != nil || s.packets.left == 0 {
		s.account.refund(s.charged)
		s.charged = 0
	}
	return n, err
}

// lookUpHost reads Kademlia's questions slowly, since each answer is twenty times their size.
type lookUpHost struct {
	host.Host

	owner *Host
	bytes *fairshare.Rates[Subnet]
}

func newLookUpHost(h *Host) lookUpHost {
	bytes := fairshare.NewRates[Subnet](lookUpBytesPerSecond, lookUpBytesBurst)
	return lookUpHost{Host: h.libp2p, owner: h, bytes: bytes}
}

func (l lookUpHost) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	l.Host.SetStreamHandler(name, func(stream network.Stream) {
		paced := lookUpStream{Stream: stream, host: l, subnet: l.owner.subnetOn(stream.Conn())}
		handle(&boundedStream{Stream: paced, bytesMax: lookUpQuestionBytesMax})
	})
}

func (l lookUpHost) NewStream(ctx context.Context, id PeerID, names ...protocol.ID) (network.Stream, error) {
	stream, err := l.Host.NewStream(ctx, id, names...)
	if err != nil {
		return nil, err
	}
	return &boundedStream{Stream: stream, bytesMax: lookUpAnswerBytesMax}, nil
}

type lookUpStream struct {
	network.Stream

	host   lookUpHost
	subnet Subnet
}

func (s lookUpStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p[:min(len(p), lookUpBytesBurst)])
	if err == nil {
		err = s.host.bytes.Of(s.subnet).WaitN(accountOf(s.Conn()).life, n)
	}
	return n, err
}
