//go:build !linux

package p2p

import "net"

func newSocket(conn net.Conn, _ *holder) net.Conn { return conn }
