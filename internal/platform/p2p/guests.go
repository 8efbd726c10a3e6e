package p2p

import (
	"bufio"
	"encoding/binary"
	"io"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// guestGossipBytesMax is enough for a guest to say which topics it has joined.
const guestGossipBytesMax = 8 << 10

// gossipHost is the host as gossipsub sees it. That library reads a whole packet into memory before
// [Host.sieve] can drop its messages, so the large packets of uninvited guests are skipped on the way in.
type gossipHost struct {
	host.Host

	heeds func(PeerID) bool
}

func (g gossipHost) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	g.Host.SetStreamHandler(name, func(stream network.Stream) {
		handle(&gossipStream{Stream: stream, heeds: g.heeds, reader: bufio.NewReader(stream)})
	})
}

// A gossipStream carries packets, each after its length as a varint.
type gossipStream struct {
	network.Stream

	heeds  func(PeerID) bool
	reader *bufio.Reader
	length []byte // The part of the present packet's length that has yet to be passed on.
	left   uint64 // And of the packet.
}

func (s *gossipStream) Read(p []byte) (int, error) {
	for len(s.length) == 0 && s.left == 0 {
		bytes, err := binary.ReadUvarint(s.reader)
		if err != nil {
			return 0, err
		}
		if bytes <= guestGossipBytesMax || bytes > packetBytesMax || s.heeds(s.Conn().RemotePeer()) {
			s.length, s.left = binary.AppendUvarint(nil, bytes), bytes // The library refuses one that is too long.
		} else if _, err := io.CopyN(io.Discard, s.reader, int64(bytes)); err != nil {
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
