package netns

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const ofThisThread = "/proc/thread-self/ns/net"

func create() (file *os.File, err error) {
	err = away(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			file, err = os.Open(ofThisThread)
		}
		return err
	})
	return file, err
}

// Do calls a function inside the namespace. A socket that it opens on its own goroutine stays there for good.
func (n Namespace) Do(do func() error) error {
	file, err := os.Open(string(n))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return away(func() error {
		if err := unix.Setns(int(file.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return do()
	})
}

// away calls a function that takes its thread to another namespace, and brings the thread back.
func away(leave func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(ofThisThread)
	if err != nil {
		return err
	}
	defer func() { _ = home.Close() }()
	err = leave()
	// Without the right to return, it has also failed to leave.
	if back := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); back != nil && err == nil {
		panic("a thread is stranded in a network namespace: " + back.Error())
	}
	return err
}

// OpenDevice returns a descriptor that never blocks. Each read is a packet that leaves the namespace, and each write one that enters.
func (n Namespace) OpenDevice() (descriptor int, err error) {
	err = n.Do(func() (err error) {
		if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		request, _ := unix.NewIfreq(device) // The name is short enough.
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	})
	return descriptor, err
}
