package strangers

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"strings"

	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// One of dropEvery datagrams is held back, and each of the rest is followed by so many false ones.
	dropEvery = 4
	falseEach = 12
	nameBytes = 8
)

// falseDatagrams feigns a link that loses, so that a node spends its budget for datagrams on the answers that
// [drain] draws. Meanwhile it sends the node's UDP port replays, forgeries and junk, which must count for nothing.
func falseDatagrams(ctx context.Context, s *stranger) {
	s.sockets = hostileSockets{Network: sockets.OrSystem(s.sockets), stranger: s}
	drain(ctx, s)
}

type hostileSockets struct {
	sockets.Network

	stranger *stranger
}

func (h hostileSockets) ListenUDP(ctx context.Context, address netip.AddrPort) (sockets.PacketConn, error) {
	socket, err := h.Network.(sockets.PacketNetwork).ListenUDP(ctx, address)
	return &hostileSocket{PacketConn: socket, stranger: h.stranger}, err
}

type hostileSocket struct {
	sockets.PacketConn

	stranger *stranger
}

func (h *hostileSocket) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	size, from, err := h.PacketConn.ReadFromUDPAddrPort(into)
	if node, isTarget := h.targetAt(from); isTarget {
		h.stranger.note(node, "datagrams drawn")
	}
	return size, from, err
}

func (h *hostileSocket) targetAt(address netip.AddrPort) (node int, isTarget bool) {
	location := "/" + strings.Replace(address.String(), ":", "/tcp/", 1) + "/"
	for _, target := range h.stranger.Targets {
		if strings.Contains(target.Engine, location) || strings.Contains(target.Consensus, location) {
			return target.Node, true
		}
	}
	return 0, false
}

func (h *hostileSocket) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	if _, isTarget := h.targetAt(to); !isTarget || rand.N(dropEvery) == 0 {
		return len(datagram), nil
	}
	size, err := h.PacketConn.WriteToUDPAddrPort(datagram, to)
	for i := range falseEach {
		other := bytes.Clone(datagram)
		switch i % 4 { // The first is a replay.
		case 1:
			other[rand.N(len(other))]++
		case 2:
			other = other[:rand.N(len(other))]
		case 3:
			other = append(other[:nameBytes], bytes.Repeat([]byte{0xff}, rand.N(1400))...)
		}
		_, _ = h.PacketConn.WriteToUDPAddrPort(other, to)
	}
	return size, err
}
