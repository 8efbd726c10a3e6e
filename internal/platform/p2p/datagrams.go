package p2p

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"github.com/libp2p/go-libp2p/core/network"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
	"github.com/larchmont-pay/larchmont/internal/platform/sockets"
)

const (
	// datagramMuxerID names yamux over a [datagram.Conn]. Noise's handshake settles on it, or on plain yamux with an older host.
	datagramMuxerID = "/larchmont/yamux-with-datagrams/1"
	// Datagrams take the place of traffic that has no cap, so theirs is datagramPaces times that of answers: half of the uplink.
	datagramPaces = 2
	// uncappedBytesPerSecond stands in where answers have no cap, since datagrams must have one.
	uncappedBytesPerSecond = 25e6 / 8
	// restBytesMin is the least answer that counts as bulk, and keeps its connection on TCP.
	restBytesMin = 256 << 10
)

// datagramMuxer is the [muxer] for hosts that speak [datagramMuxerID].
type datagramMuxer struct{ *muxer }

func (m datagramMuxer) NewConn(conn net.Conn, inbound bool, scope network.PeerScope) (network.MuxedConn, error) {
	return m.newConn(conn, inbound, scope, true)
}

func (h *Host) newEndpoint() *datagram.Endpoint {
	config := datagram.Config{
		BytesPerSecond: datagramPaces * cmp.Or(h.config.BulkBytesPerSecond, uncappedBytesPerSecond), Metrics: h.config.Metrics,
	}
	if h.config.Sockets == nil {
		config.Proxy = h.config.Proxy
	}
	return datagram.New(config)
}

// openDatagrams listens on the UDP port that has the number of the TCP port. A host works without it.
func (h *Host) openDatagrams() error {
	packets, can := sockets.OrSystem(h.config.Sockets).(sockets.PacketNetwork)
	if !can {
		return nil
	}
	address := socketAddress(h.libp2p.Network().ListenAddresses()[0])
	socket, err := packets.ListenUDP(h.life, address)
	if err != nil {
		h.log.Warn("cannot listen for datagrams, so lost packets will delay this node more; free the UDP port", "error", err)
		return nil
	}
	h.serving.Go(func() { h.datagrams.Serve(h.life, socket) })
	return nil
}

func (h *Host) carry(conn net.Conn, far PeerID, location ma.Multiaddr, inbound bool, account *account) *datagram.Conn {
	link := datagram.Link{Own: string(h.config.Identity.PeerID()), Far: string(far), Charge: account.charge}
	if !inbound {
		link.Dialled = socketAddress(location)
	}
	if secured, is := conn.(*securedConn); is {
		link.Kernel, _ = secured.socket.(datagram.Kernel)
	}
	return h.datagrams.Carry(conn, link)
}

// socketAddress is zero for a location that is no IP address and TCP port.
func socketAddress(location ma.Multiaddr) netip.AddrPort {
	address, _ := manet.ToNetAddr(location)
	tcp, _ := address.(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// keepOnTCP is for a connection that is about to carry bulk.
func keepOnTCP(conn network.Conn) {
	if carrier := (*datagram.Conn)(nil); conn.As(&carrier) {
		carrier.Rest()
	}
}

// IsClogged reports whether a host is being sent more than its link carries; see [datagram.Conn.IsClogged].
func (h *Host) IsClogged(id PeerID) bool {
	return slices.ContainsFunc(h.libp2p.Network().ConnsToPeer(id), func(conn network.Conn) bool {
		carrier := (*datagram.Conn)(nil)
		return conn.As(&carrier) && carrier.IsClogged()
	})
}

// Datagrams counts the connections that could use datagrams, that can, and that do.
func (h *Host) Datagrams() datagram.Census { return h.datagrams.Census() }
