//go:build !linux

package sockets

import "net"

func direct(socket *net.UDPConn) (PacketConn, error) { return socket, nil }
