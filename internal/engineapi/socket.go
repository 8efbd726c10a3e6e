package engineapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
)

// Socket is the path of the Unix socket on which an engine serves this API.
//
// There is no password. The socket lies in a folder of its own, and the folder's mode says who may
// call: its owner, and its group if the operator has given that read access. Only the owner may
// write there, so nobody else can listen in the engine's place while it restarts. A TCP port
// promises neither, since any user of the machine can connect to it, or take it when it is free.
type Socket string

// Listen makes the folder if there is none, and replaces any socket that a dead engine left. The
// caller must hold the lock that keeps a second engine out of the home.
func (s Socket) Listen(ctx context.Context) (net.Listener, error) {
	if err := os.Mkdir(filepath.Dir(string(s)), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	folder, address, err := s.open()
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }()
	if err := os.Remove(address); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("remove the old %s: %w", s, err)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", address)
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", s, err)
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // The address means nothing once the folder is closed.
	if err := os.Chmod(address, 0o660); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &socketListener{Listener: listener, path: string(s)}, nil
}

type socketListener struct {
	net.Listener
	path string
}

func (l *socketListener) Close() error {
	if err := l.Listener.Close(); err != nil {
		return err
	}
	return os.Remove(l.path)
}

// Transport sends every request to the socket, whatever its URL.
func (s Socket) Transport() *http.Transport {
	return &http.Transport{
		DialContext:        func(ctx context.Context, _, _ string) (net.Conn, error) { return s.dial(ctx) },
		DisableCompression: true,
	}
}

// dial checks the folder at every connection, since the engine's answers decide how this node votes.
func (s Socket) dial(ctx context.Context) (net.Conn, error) {
	folder, address, err := s.open()
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }()
	conn, err := new(net.Dialer).DialContext(ctx, "unix", address)
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return nil, fmt.Errorf("%s: %w", s, failure.Err)
	}
	return conn, err
}

// open checks the folder, and returns an address of the socket that is good until the folder is closed.
//
// A socket's address has room for only 107 bytes. On Linux the address therefore goes through the
// open folder, which is short however deep the home lies, and cannot be swapped after the check.
func (s Socket) open() (folder *os.File, address string, err error) {
	if folder, err = os.Open(filepath.Dir(string(s))); err != nil {
		return nil, "", err
	}
	if err := checkFolder(folder); err != nil {
		return nil, "", errors.Join(err, folder.Close())
	}
	opened := fmt.Sprintf("/proc/self/fd/%d", folder.Fd())
	if _, err := os.Stat(opened); err == nil {
		return folder, filepath.Join(opened, filepath.Base(string(s))), nil
	}
	return folder, string(s), nil
}

// checkFolder trusts root, this process's user, and the owner of the home around the folder, who
// can replace the network file in any case.
func checkFolder(folder *os.File) error {
	info, err := folder.Stat()
	if err != nil {
		return err
	}
	around, err := os.Stat(filepath.Dir(folder.Name()))
	if err != nil {
		return err
	}
	if owner := ownerOf(info); owner != 0 && owner != os.Geteuid() && owner != ownerOf(around) {
		return fmt.Errorf("%s belongs to user %d, who could pose as the engine; remove it", folder.Name(), owner)
	}
	if mode := info.Mode().Perm(); mode&^0o750 != 0 {
		return fmt.Errorf("%[1]s has mode %[2]o, which opens the engine API to other users; run `chmod 700 %[1]s`",
			folder.Name(), mode)
	}
	return nil
}

func ownerOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
