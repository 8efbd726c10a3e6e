package admission

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchSending returns a function that waits until the kernel has sent all that was written to a socket, or until
// its write deadline. It returns nil if the kernel cannot tell.
func watchSending(socket *net.TCPConn) (awaitSent func() error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	// With this option the socket is writable only while it has nothing left to send.
	var refused error
	err = raw.Control(func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1) })
	if err != nil || refused != nil {
		return nil
	}
	return func() error { return raw.Write(isWritable) }
}

// isWritable also has the kernel wake Go's poller when that becomes so. A socket that has failed counts as writable.
func isWritable(fd uintptr) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return ready != 0
		}
	}
}

// readArrived reads what the kernel holds for a socket, whatever its deadline, and never waits.
func readArrived(socket net.Conn, into []byte) (count int) {
	if file, isFile := socket.(syscall.Conn); isFile {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { count, _ = unix.Read(int(fd), into) })
		}
	}
	return max(count, 0)
}
