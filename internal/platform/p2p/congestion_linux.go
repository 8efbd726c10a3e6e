package p2p

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// askForBBR returns the congestion control that a connection has afterwards, or nothing if it is not the kernel's TCP.
// CUBIC, the usual default, takes each loss for congestion, and over a long link that loses 1% it carries some 20 KB a second.
// It must be asked of an open connection, since opening one applies the choice of its route.
func askForBBR(conn net.Conn) (inUse string) {
	system, is := conn.(syscall.Conn)
	if !is {
		return ""
	}
	if raw, err := system.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // It fails only on a socket that is closed.
			// The kernel may lack BBR or forbid it, and then the answer says so.
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
			inUse, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
	}
	return inUse
}
