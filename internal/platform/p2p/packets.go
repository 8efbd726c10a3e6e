package p2p

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/libp2p/go-libp2p/core/network"
)

// A packetReader passes on packets, each after its length as a varint. Gossipsub and Kademlia allocate as
// much as a length says, before any of the packet has come, so each length is judged before they see it.
type packetReader struct {
	reader *bufio.Reader
	length []byte // The part of the present packet's length that has yet to be passed on.
	left   uint64 // And of the packet.
}

func (r *packetReader) read(from io.Reader, p []byte, judge func(bytes uint64) (keep bool, err error)) (int, error) {
	if r.reader == nil {
		r.reader = bufio.NewReader(from)
	}
	for len(r.length) == 0 && r.left == 0 {
		if err := r.next(judge); err != nil {
			return 0, err
		}
	}
	if len(r.length) > 0 {
		n := copy(p, r.length)
		r.length = r.length[n:]
		return n, nil
	}
	n, err := r.reader.Read(p[:min(uint64(len(p)), r.left)])
	r.left -= uint64(n)
	return n, err
}

func (r *packetReader) next(judge func(bytes uint64) (keep bool, err error)) error {
	bytes, err := binary.ReadUvarint(r.reader)
	if err != nil {
		return err
	}
	keep, err := judge(bytes)
	if err != nil {
		return err
	}
	if !keep {
		_, err := io.CopyN(io.Discard, r.reader, int64(bytes))
		return err
	}
	r.length, r.left = binary.AppendUvarint(nil, bytes), bytes
	return nil
}

// A boundedStream fails at a packet that is too long.
type boundedStream struct {
	network.Stream

	bytesMax uint64
	packets  packetReader
}

func (s *boundedStream) Read(p []byte) (int, error) {
	return s.packets.read(s.Stream, p, func(bytes uint64) (keep bool, err error) {
		if bytes > s.bytesMax {
			return false, fmt.Errorf("a packet of %d bytes, where the limit is %d", bytes, s.bytesMax)
		}
		return true, nil
	})
}
