// Package sockets is the seam through which a process listens and dials. A real node uses the
// system's sockets. The lab gives it a network in memory, so that whole nodes can run in virtual time.
package sockets

import (
	"context"
	"net"
	"net/netip"
)

// Network is the sockets of one process. The kind is "tcp" or "unix", as in package net.
type Network interface {
	Listen(ctx context.Context, kind, address string) (net.Listener, error)
	DialContext(ctx context.Context, kind, address string) (net.Conn, error)
}

// A PacketNetwork is a [Network] that carries datagrams too.
type PacketNetwork interface {
	ListenUDP(ctx context.Context, address netip.AddrPort) (PacketConn, error)
}

// PacketConn is what a process needs of a [net.UDPConn].
type PacketConn interface {
	ReadFromUDPAddrPort(into []byte) (size int, from netip.AddrPort, _ error)
	WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// OrSystem returns a network, or the system's in place of nil.
func OrSystem(network Network) Network {
	if network != nil {
		return network
	}
	return new(system)
}

type system struct {
	net.ListenConfig
	net.Dialer
}

// receiveBufferBytes holds a second of datagrams for a process that is busy. The kernel may grant less.
const receiveBufferBytes = 2 << 20

func (*system) ListenUDP(_ context.Context, address netip.AddrPort) (PacketConn, error) {
	kind := "udp6"
	if address.Addr().Is4() {
		kind = "udp4"
	}
	socket, err := net.ListenUDP(kind, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(receiveBufferBytes)
	if address.Addr().Is4() { // An IPv6 address may need the name of an interface, which package net looks up.
		return direct(socket)
	}
	return socket, nil
}
