package link

import (
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/larchmont-pay/larchmont/internal/platform/datagram"
)

// relayBufferBytes is large, so that datagrams are lost only where the scenario says.
const relayBufferBytes = 4 << 20

// relay answers SOCKS5's UDP ASSOCIATE, and returns when the client hangs up. Like a stream's proxy, it shapes both directions.
func (n *Network) relay(control net.Conn, clientAt string, node int, layer Layer) {
	client, err := netip.ParseAddrPort(clientAt)
	if err != nil {
		return
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: client.Addr().AsSlice()})
	if err != nil {
		_ = reply(control, socksRefused)
		return
	}
	_ = socket.SetReadBuffer(relayBufferBytes)
	box := newMailbox(n)
	var tasks sync.WaitGroup
	tasks.Go(func() { n.sort(socket, box, client.Port(), node, layer) })
	tasks.Go(func() {
		never := func() <-chan struct{} { return nil }
		for p, open := box.next(never); open; p, open = box.next(never) {
			_, _ = socket.WriteToUDPAddrPort(p.data, p.address) // One that the kernel refuses is lost.
		}
	})
	granted := datagram.RelayHeader(plain(socket.LocalAddr().(*net.UDPAddr).AddrPort()))
	granted[0] = socksVersion
	if _, err := control.Write(granted); err == nil {
		_, _ = io.Copy(io.Discard, control)
	}
	_ = socket.Close()
	box.close()
	tasks.Wait()
}

// sort posts what comes to a relay's socket. Only nodes are sent to, or heard from.
func (n *Network) sort(socket *net.UDPConn, box *mailbox, clientPort uint16, node int, layer Layer) {
	var client netip.AddrPort
	for buffer := make([]byte, 2*segmentBytes); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		from = plain(from)
		if far, known := n.nodeAt(from.String()); known && far != node {
			back := path{far, node, layer}
			box.post(back, n.delay(back), client, append(datagram.RelayHeader(from), buffer[:size]...))
			continue
		}
		to, data := datagram.CutRelayHeader(buffer[:size])
		if far, known := n.nodeAt(to.String()); known && from.Port() == clientPort {
			out := path{node, far, layer}
			client = from
			box.post(out, n.delay(out), to, data)
		}
	}
}

func plain(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
