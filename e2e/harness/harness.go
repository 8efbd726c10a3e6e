//go:build e2e

// Package harness is what the tests on real processes share: the program, ports, and logs.
package harness

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

const (
	logTailBytes = 6000
	// These ports lie under those of rehearsals, devnets and outgoing connections.
	portsFirst, portsEnd = 2000, 8000
	// A test process claims a block of ports by listening on the first of them until it ends.
	portBlock = 100
)

var (
	program string
	ports   = struct {
		sync.Mutex
		next   int
		claims []net.Listener
	}{next: portsFirst}
)

// Main builds the larchmont program once, and runs a package's tests. Call it from TestMain.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "larchmont-e2e-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program = filepath.Join(dir, "larchmont")
	if output, err := exec.Command("go", "build", "-o", program, "github.com/larchmont-pay/larchmont/cmd/larchmont").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	m.Run()
}

// Program is the path of what [Main] built.
func Program() string { return program }

// FreePort returns a loopback host:port that no other test is given, even while its part is dead.
func FreePort() string {
	ports.Lock()
	defer ports.Unlock()
	for ; ports.next < portsEnd; ports.next++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports.next))
		switch first := ports.next%portBlock == 0; {
		case first && err == nil:
			ports.claims = append(ports.claims, listener)
		case first:
			ports.next += portBlock - 1
		case err == nil:
			ports.next++
			_ = listener.Close()
			return listener.Addr().String()
		}
	}
	panic("no port is free")
}

// ShowIfFailed prints the end of a log if the test has failed.
func ShowIfFailed(t *testing.T, path string) {
	if text, _ := os.ReadFile(path); t.Failed() {
		t.Logf("%s:\n%s", path, text[max(len(text)-logTailBytes, 0):])
	}
}
