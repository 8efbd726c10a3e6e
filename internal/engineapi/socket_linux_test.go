package engineapi

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

const nobody = 65534

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// asNobody runs try on a thread that the file system takes for another user's.
func asNobody(t *testing.T, try func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked, so the thread ends with this goroutine.
		_, _, _ = syscall.RawSyscall(syscall.SYS_SETGID, nobody, 0, 0)
		if _, _, errno := syscall.RawSyscall(syscall.SYS_SETUID, nobody, 0, 0); errno != 0 {
			t.Errorf("become another user: %v", errno)
		}
		result <- try()
	}()
	return <-result
}

// This is Ethereum's case 12, in which a caller without the engine's secret is refused.
func TestCase12AnotherUserCanNeitherCallTheEngineNorPoseAsIt(t *testing.T) {
	home, err := os.MkdirTemp("", "home") // Other users can enter this one, unlike those of t.TempDir.
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	must(t, os.Chmod(home, 0o755))
	folder := filepath.Join(home, "run")
	path := filepath.Join(folder, "engine.sock")
	listener, err := Socket(path).Listen(t.Context())
	must(t, err)
	defer listener.Close()
	if info, err := os.Stat(folder); err != nil || info.Mode().Perm() != 0o700 {
		t.Fatalf("the folder is %v, %v", info.Mode(), err)
	}
	if os.Geteuid() != 0 {
		return // Only root can act as another user.
	}
	call := func() error {
		conn, err := net.Dial("unix", path)
		if err == nil {
			err = conn.Close()
		}
		return err
	}
	pose := func() error { return os.Remove(path) }
	if call, pose := asNobody(t, call), asNobody(t, pose); !errors.Is(call, os.ErrPermission) || pose == nil {
		t.Errorf("another user's call: %v; its removal of the socket: %v", call, pose)
	}

	must(t, errors.Join(os.Chown(folder, 0, nobody), os.Chown(path, 0, nobody), os.Chmod(folder, 0o750)))
	if call, pose := asNobody(t, call), asNobody(t, pose); call != nil || pose == nil {
		t.Errorf("a call by a member of the group: %v; its removal of the socket: %v", call, pose)
	}

	must(t, os.Chown(folder, nobody, nobody))
	if _, err := Socket(path).dial(t.Context()); err == nil || !strings.Contains(err.Error(), "pose as the engine") {
		t.Errorf("a call into another user's folder: %v", err)
	}
}

func TestNeitherSideUsesAFolderThatIsOpenToOthers(t *testing.T) {
	socket := Socket(filepath.Join(t.TempDir(), "run", "engine.sock"))
	client := serveOn(t, socket, NewHandler(&mirror{}))
	for _, mode := range []os.FileMode{0o777, 0o770, 0o701} {
		must(t, os.Chmod(filepath.Dir(string(socket)), mode))
		_, called := client.TerminalBlocks(t.Context())
		_, listened := socket.Listen(t.Context())
		for _, err := range []error{called, listened} {
			if err == nil || !strings.Contains(err.Error(), "chmod 700") {
				t.Errorf("mode %o: %v", mode, err)
			}
		}
	}
}

func TestAnEngineInADeepHomeReplacesTheSocketOfADeadOne(t *testing.T) {
	home := filepath.Join(t.TempDir(), strings.Repeat("deep", 40))
	must(t, os.Mkdir(home, 0o700))
	socket := Socket(filepath.Join(home, "run", "engine.sock"))
	dead, err := socket.Listen(t.Context())
	must(t, err)
	must(t, dead.(*socketListener).Listener.Close())
	if _, err := NewClient(socket).TerminalBlocks(t.Context()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a call to the dead engine: %v", err)
	}
	_, err = serveOn(t, socket, NewHandler(&mirror{})).TerminalBlocks(t.Context())
	must(t, err)
}
