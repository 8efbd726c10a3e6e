package datagram

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/await"
)

// This is SOCKS5's UDP ASSOCIATE (RFC 1928, sections 4 and 7), which golang.org/x/net lacks.
const (
	socksVersion, socksAssociate = 5, 3
	socksIPv4, socksIPv6         = 1, 4
	// relayAskedEvery is for a proxy that is down, or relays no datagrams.
	relayAskedEvery = 30 * time.Second
)

// RelayHeader goes before a datagram between a SOCKS5 relay and its client, and names the far end.
func RelayHeader(far netip.AddrPort) []byte {
	kind := byte(socksIPv6)
	if far.Addr().Is4() {
		kind = socksIPv4
	}
	return binary.BigEndian.AppendUint16(append([]byte{0, 0, 0, kind}, far.Addr().AsSlice()...), far.Port())
}

// CutRelayHeader undoes [RelayHeader]. The rest is nil if the header is malformed.
func CutRelayHeader(datagram []byte) (far netip.AddrPort, rest []byte) {
	reader := bytes.NewReader(datagram)
	if first, far := readAddressed(reader); far.IsValid() && first == [3]byte{} {
		return far, datagram[len(datagram)-reader.Len():]
	}
	return netip.AddrPort{}, nil
}

// readAddressed reads the form that SOCKS5's requests, replies and datagrams share. The address is invalid if it cannot.
func readAddressed(from io.Reader) (first [3]byte, _ netip.AddrPort) {
	var b [4 + net.IPv6len + 2]byte
	if _, err := io.ReadFull(from, b[:4]); err != nil || b[3] != socksIPv4 && b[3] != socksIPv6 {
		return first, netip.AddrPort{}
	}
	end := 4 + net.IPv4len
	if b[3] == socksIPv6 {
		end = 4 + net.IPv6len
	}
	if _, err := io.ReadFull(from, b[4:end+2]); err != nil {
		return first, netip.AddrPort{}
	}
	address, _ := netip.AddrFromSlice(b[4:end])
	return [3]byte(b[:]), netip.AddrPortFrom(address.Unmap(), binary.BigEndian.Uint16(b[end:]))
}

func (e *Endpoint) keepRelay(ctx context.Context, local net.Addr) {
	for asking := true; asking; asking = await.Sleep(ctx, relayAskedEvery) {
		if control, err := new(net.Dialer).DialContext(ctx, "tcp", e.config.Proxy); err == nil {
			stop := context.AfterFunc(ctx, func() { _ = control.Close() })
			e.useRelay(control, addressOf(local))
			stop()
			_ = control.Close()
		}
	}
}

// useRelay returns when the proxy refuses or hangs up, which ends the relay.
func (e *Endpoint) useRelay(control net.Conn, local netip.AddrPort) {
	_ = control.SetDeadline(time.Now().Add(relayAskedEvery))
	_, _ = control.Write([]byte{socksVersion, 1, 0}) // One method: no authentication. The next read shows any failure.
	var method [2]byte
	if _, err := io.ReadFull(control, method[:]); err != nil || method != [2]byte{socksVersion, 0} {
		return
	}
	request := RelayHeader(local)
	request[0], request[1] = socksVersion, socksAssociate
	_, _ = control.Write(request)
	granted, relay := readAddressed(control)
	if granted != [3]byte{socksVersion} || relay.Port() == 0 {
		return
	}
	if relay.Addr().IsUnspecified() {
		relay = netip.AddrPortFrom(addressOf(control.RemoteAddr()).Addr(), relay.Port())
	}
	e.relay.Store(&relay)
	defer e.relay.Store(nil)
	_ = control.SetDeadline(time.Time{})
	_, _ = io.Copy(io.Discard, control)
}

func addressOf(a net.Addr) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(a.String()) // It is a socket's own.
	return netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port())
}
