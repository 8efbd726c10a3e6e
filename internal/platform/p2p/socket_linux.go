package p2p

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket makes its own system calls. Package net tells the runtime of each, in case it blocks, and that wakes the
// runtime's monitor thread, which costs more than the call. These sockets never block.
type socket struct {
	net.Conn

	raw        syscall.RawConn
	holder     *holder
	congestion congestion
	waits      atomic.Bool // The last read found nothing.

	// The rest is for the connection's one reader.
	far       PeerID // Empty during the handshake.
	hold      *hold
	muted     bool // The kernel does not report small arrivals.
	readBytes int  // Since the socket was last found empty.
	empties   int
}

func newSocket(conn net.Conn, holder *holder) net.Conn {
	if system, is := conn.(syscall.Conn); is {
		if raw, err := system.SyscallConn(); err == nil {
			return &socket{Conn: conn, raw: raw, holder: holder}
		}
	}
	return conn
}

func (s *socket) leadsTo(far PeerID) { s.far = far }

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s *socket) Read(p []byte) (n int, err error) {
	var errno syscall.Errno
	try := func(fd uintptr) (done bool) {
		s.waits.Store(false)
		n, errno = transfer(syscall.SYS_READ, fd, p)
		s.waits.Store(errno == syscall.EAGAIN)
		return errno != syscall.EAGAIN || s.joinHold(fd)
	}
	for err = s.raw.Read(try); err == nil && errno == syscall.EAGAIN; err = s.raw.Read(try) {
		<-s.hold.ended
	}
	switch s.readBytes += n; {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

// joinHold reports whether an empty socket is to be held, and not watched.
func (s *socket) joinHold(fd uintptr) bool {
	if s.empties++; s.readBytes > 0 {
		s.empties = 0
	}
	s.hold, s.readBytes = s.holder.pass(s.hold, s.far, s.empties < heldEmptyMax && s.readBytes < heldBytesLow), 0
	if held := s.hold != nil; held != s.muted {
		lowWater := int32(1)
		if s.muted = held; held {
			lowWater = heldBytesLow
		}
		// Lowering it reports whatever has come meanwhile. It fails only on a socket that is closed.
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT,
			uintptr(unsafe.Pointer(&lowWater)), unsafe.Sizeof(lowWater), 0)
	}
	return s.muted
}

func (s *socket) Write(p []byte) (written int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(fd uintptr) (done bool) {
		s.congestion.review(int(fd), time.Now())
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = transfer(syscall.SYS_WRITE, fd, p[written:])
			written += n
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return written, err
}

func (s *socket) Unsent() int { return s.queued(unix.SIOCOUTQNSD) }
func (s *socket) IsDry() bool { return s.queued(unix.SIOCINQ) == 0 && s.waits.Load() }

// queued is zero for a socket that is closed.
func (s *socket) queued(request uintptr) int {
	var bytes int32
	_ = s.raw.Control(func(fd uintptr) {
		_, _, _ = syscall.RawSyscall(syscall.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&bytes)))
	})
	return int(bytes)
}

func tcpInfo(fd int) (info unix.TCPInfo, known bool) {
	room := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&room)), 0)
	return info, errno == 0
}
