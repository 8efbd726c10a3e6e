//go:build e2e

// Package harness is what the tests on real processes share: the program, ports, and logs.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/platform/clock"
	"github.com/larchmont-pay/larchmont/internal/platform/ports"
	"github.com/larchmont-pay/larchmont/internal/platform/timeserver"
)

const logTailBytes = 6000

var (
	program string
	claim   ports.Claim // Held until the test process ends.
)

// Main builds the larchmont program once, and runs a package's tests. Call it from TestMain.
func Main(m *testing.M) {
	dir, err := os.MkdirTemp("", "larchmont-e2e-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	program = build(dir, "larchmont")
	// A node sizes its budgets by its cores, so without this each machine would test another configuration.
	if err := os.Setenv("GOMAXPROCS", "4"); err != nil {
		panic(err)
	}
	m.Run()
}

// Program is the path of what [Main] built.
func Program() string { return program }

// Lab is the path of larchmont-lab, which it builds when first asked.
var Lab = sync.OnceValue(func() string { return build(filepath.Dir(program), "larchmont-lab") })

func build(dir, name string) string {
	path := filepath.Join(dir, name)
	if output, err := exec.Command("go", "build", "-o", path, "github.com/larchmont-pay/larchmont/cmd/"+name).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	return path
}

// FreePort returns a loopback host:port that no other test is given, even while its part is dead.
func FreePort() string {
	port, err := claim.Take(1)
	if err != nil {
		panic(err)
	}
	return ports.Address(port)
}

// ShowIfFailed prints the end of a log if the test has failed.
func ShowIfFailed(t *testing.T, path string) {
	if text, _ := os.ReadFile(path); t.Failed() {
		t.Logf("%s:\n%s", path, text[max(len(text)-logTailBytes, 0):])
	}
}

// TimeServer runs one until the test ends, and returns its name. Its time is the machine's, plus whatever ahead returns.
func TimeServer(t *testing.T, ahead func() time.Duration) string {
	server, err := timeserver.StartLocal(clock.Skewed(ahead))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return server.Name
}
