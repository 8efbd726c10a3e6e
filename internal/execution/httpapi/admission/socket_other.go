//go:build !linux

package admission

import "net"

// watchSending returns nil, so here only the size of its buffer bounds what the kernel has yet to send.
func watchSending(*net.TCPConn) (awaitSent func() error) { return nil }

// readArrived reads nothing, so here a deadline holds even if it was the node that was late.
func readArrived(net.Conn, []byte) (count int) { return 0 }
