//go:build !linux

package admission

import "net"

// watchSending returns nil, so here only the size of its buffer bounds what the kernel has yet to send.
func watchSending(*net.TCPConn) (awaitSent func() error) { return nil }
