// Package sockets is the seam through which a process listens and dials. A real node uses the
// system's sockets. The lab gives it a network in memory, so that whole nodes can run in virtual time.
package sockets

import (
	"context"
	"net"
)

// Network is the sockets of one process. The kind is "tcp" or "unix", as in package net.
type Network interface {
	Listen(ctx context.Context, kind, address string) (net.Listener, error)
	DialContext(ctx context.Context, kind, address string) (net.Conn, error)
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
