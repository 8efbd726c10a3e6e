package p2p

import (
	"bytes"
	"encoding/binary"
	"io"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/larchmont-pay/larchmont/internal/platform/fairshare"
)

// pipe is a stream to a host called "far", on which what is written can be read back.
type pipe struct {
	network.Stream

	bytes bytes.Buffer
}

type farConn struct{ network.Conn }

func (farConn) RemotePeer() PeerID          { return "far" }
func (*pipe) Conn() network.Conn            { return farConn{} }
func (p *pipe) Read(b []byte) (int, error)  { return p.bytes.Read(b) }
func (p *pipe) Write(b []byte) (int, error) { return p.bytes.Write(b) }

func TestUninvitedTransientHostsCanNeitherSendLargeGossipNorDrawManyCopies(t *testing.T) {
	packet := func(size int) []byte { return append(binary.AppendUvarint(nil, uint64(size)), make([]byte, size)...) }
	small, large := packet(100), packet(100_000)
	for invited, want := range map[int]struct{ written, read int }{0: {transientCopiesBurst, 0}, 1: {10, 10}} {
		h := &Host{life: t.Context(), table: newTable("self", 2), protected: map[PeerID]int{"far": invited}}
		g, line := newGossipHost(h), new(pipe)
		g.copies = fairshare.NewRates[Subnet](0, transientCopiesBurst) // So that the test's speed does not matter.
		stream := &gossipStream{Stream: line, host: g, account: new(budget).open(t.Context(), Subnet{}, nil)}
		for range 10 {
			_, _ = stream.Write(large)
			_, _ = stream.Write(small)
		}
		written := line.bytes.Len()
		read, _ := io.ReadAll(stream)
		if written != want.written*len(large)+10*len(small) || len(read) != want.read*len(large)+10*len(small) {
			t.Errorf("invited %d: %d bytes were written, and %d read", invited, written, len(read))
		}
	}
}

// At the peak a compact block is some 6 KB, and a subnet can have 24 transient hosts.
func TestTransientHostsCannotDrawManyCopiesOfACompactBlock(t *testing.T) {
	g, line := newGossipHost(&Host{life: t.Context(), table: newTable("self", 2)}), new(pipe)
	g.copies = fairshare.NewRates[Subnet](0, transientCopiesBurst)
	block := make([]byte, 6<<10)
	for range subnetConnectionsMax {
		_, _ = (&gossipStream{Stream: line, host: g}).Write(block)
	}
	if copies := line.bytes.Len() / len(block); copies != transientCopiesBurst {
		t.Errorf("one subnet was sent %d copies", copies)
	}
}

func TestADedicatedHostIsSentNoCopiesThoughWeChoseIt(t *testing.T) {
	h, line := &Host{life: t.Context(), table: newTable("self", 2), protected: map[PeerID]int{"far": 1}}, new(pipe)
	h.Dedicate([]PeerID{"other", "far"})
	stream := &gossipStream{Stream: line, host: newGossipHost(h)}
	_, _ = stream.Write(make([]byte, 6<<10))
	if _, _ = stream.Write(make([]byte, 100)); line.bytes.Len() != 100 {
		t.Errorf("%d bytes were written", line.bytes.Len())
	}
}
