package sockets

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"
)

// directPackets is an IPv4 socket that makes its own system calls. Package net tells the runtime of each, in case it
// blocks, and that wakes the runtime's monitor thread, which costs more than the call. This socket never blocks.
type directPackets struct {
	*net.UDPConn

	raw syscall.RawConn
}

func direct(socket *net.UDPConn) (PacketConn, error) {
	raw, err := socket.SyscallConn()
	return &directPackets{UDPConn: socket, raw: raw}, err
}

// portOf is in the network's byte order.
func portOf(address *syscall.RawSockaddrInet4) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

func (s *directPackets) ReadFromUDPAddrPort(into []byte) (int, netip.AddrPort, error) {
	var from syscall.RawSockaddrInet4
	var size uintptr
	var errno syscall.Errno
	err := s.raw.Read(func(fd uintptr) (done bool) {
		room := uint32(syscall.SizeofSockaddrInet4)
		size, _, errno = syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(into))), uintptr(len(into)),
			0, uintptr(unsafe.Pointer(&from)), uintptr(unsafe.Pointer(&room)))
		return errno != syscall.EAGAIN
	})
	if err = failure("recvfrom", err, errno); err != nil {
		return 0, netip.AddrPort{}, err
	}
	return int(size), netip.AddrPortFrom(netip.AddrFrom4(from.Addr), binary.BigEndian.Uint16(portOf(&from))), nil
}

func (s *directPackets) WriteToUDPAddrPort(datagram []byte, to netip.AddrPort) (int, error) {
	if !to.Addr().Is4() {
		return s.UDPConn.WriteToUDPAddrPort(datagram, to)
	}
	address := syscall.RawSockaddrInet4{Family: syscall.AF_INET, Addr: to.Addr().As4()}
	binary.BigEndian.PutUint16(portOf(&address), to.Port())
	var errno syscall.Errno
	err := s.raw.Write(func(fd uintptr) (done bool) {
		_, _, errno = syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(datagram))), uintptr(len(datagram)),
			0, uintptr(unsafe.Pointer(&address)), syscall.SizeofSockaddrInet4)
		return errno != syscall.EAGAIN
	})
	if err = failure("sendto", err, errno); err != nil {
		return 0, err
	}
	return len(datagram), nil
}

func failure(call string, err error, errno syscall.Errno) error {
	if err == nil && errno != 0 {
		return os.NewSyscallError(call, errno)
	}
	return err
}
