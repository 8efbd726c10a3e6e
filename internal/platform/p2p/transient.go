package p2p

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

// Gossipsub and Kademlia open and read their own streams, and treat every connection alike. Each is
// therefore given a view of the host whose streams hold strangers to their subnet's share.

const (
	// A small packet is enough for a guest to say which topics it has joined.
	smallPacketBytesMax = 8 << 10
	// The uninvited guests of a subnet may send gossipsub this many packets together.
	transientPacketsPerSecond, transientPacketsBurst = 50, 200
	// An author sends its message to every connection. The uninvited guests of a subnet get this many
	// large ones together, or they could make a proposer spend its slot on copies.
	transientCopiesPerSecond, transientCopiesBurst = 1, 2
	// A subnet may send Kademlia this many bytes, which is some ten questions a second.
	lookUpBytesPerSecond, lookUpBytesBurst = 512, 4 << 10
)

type gossipHost struct {
	host.Host

	owner           *Host
	packets, copies *fairshare.Rates[Subnet]
}

func newGossipHost(h *Host) *gossipHost {
	return &gossipHost{
		Host: h.libp2p, owner: h,
		packets: fairshare.NewRates[Subnet](transientPacketsPerSecond, transientPacketsBurst),
		copies:  fairshare.NewRates[Subnet](transientCopiesPerSecond, transientCopiesBurst),
	}
}

func (g *gossipHost) wrap(stream network.Stream) *gossipStream {
	return &gossipStream{Stream: stream, host: g, subnet: g.owner.subnetOn(stream.Conn())}
}

func (g *gossipHost) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	g.Host.SetStreamHandler(name, func(stream network.Stream) { handle(g.wrap(stream)) })
}

func (g *gossipHost) NewStream(ctx context.Context, id PeerID, names ...protocol.ID) (network.Stream, error) {
	stream, err := g.Host.NewStream(ctx, id, names...)
	if err != nil {
		return nil, err
	}
	return g.wrap(stream), nil
}

// A gossipStream carries packets, each after its length as a varint.
type gossipStream struct {
	network.Stream

	host   *gossipHost
	subnet Subnet
	reader *bufio.Reader
	length []byte // The part of the present packet's length that has yet to be passed on.
	left   uint64 // And of the packet.
}

func (s *gossipStream) isUninvited() bool { return !s.host.owner.heeds(s.Conn().RemotePeer()) }

// Write is given one whole packet at a time.
func (s *gossipStream) Write(packet []byte) (int, error) {
	if len(packet) > smallPacketBytesMax && s.isUninvited() && !s.host.copies.Of(s.subnet).Allow() {
		return len(packet), nil
	}
	return s.Stream.Write(packet)
}

// Read skips the large packets of an uninvited guest. Gossipsub would read each into memory whole,
// before [Host.prefilter] could drop its messages.
func (s *gossipStream) Read(p []byte) (int, error) {
	if s.reader == nil {
		s.reader = bufio.NewReader(s.Stream)
	}
	for len(s.length) == 0 && s.left == 0 {
		if err := s.nextPacket(); err != nil {
			return 0, err
		}
	}
	if len(s.length) > 0 {
		n := copy(p, s.length)
		s.length = s.length[n:]
		return n, nil
	}
	n, err := s.reader.Read(p[:min(uint64(len(p)), s.left)])
	s.left -= uint64(n)
	return n, err
}

func (s *gossipStream) nextPacket() error {
	bytes, err := binary.ReadUvarint(s.reader)
	if err != nil {
		return err
	}
	if s.isUninvited() && bytes <= packetBytesMax { // Gossipsub refuses a longer one by itself.
		if err := s.host.packets.Of(s.subnet).Wait(s.host.owner.life); err != nil {
			return err
		}
		if bytes > smallPacketBytesMax {
			_, err := io.CopyN(io.Discard, s.reader, int64(bytes))
			return err
		}
	}
	s.length, s.left = binary.AppendUvarint(nil, bytes), bytes
	return nil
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
		handle(lookUpStream{Stream: stream, host: l, subnet: l.owner.subnetOn(stream.Conn())})
	})
}

type lookUpStream struct {
	network.Stream

	host   lookUpHost
	subnet Subnet
}

func (s lookUpStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p[:min(len(p), lookUpBytesBurst)])
	if err == nil {
		err = s.host.bytes.Of(s.subnet).WaitN(s.host.owner.life, n)
	}
	return n, err
}
