package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/client"
	"github.com/larchmont-pay/larchmont/internal/cli"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

const asProgram = "TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	m.Run()
}

// signalled runs the program after a line of shell, sends it the signals once it is calling a node, and returns how it ended.
func signalled(t *testing.T, before string, signals ...syscall.Signal) syscall.WaitStatus {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	started := make(chan *os.Process, 1)
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if process, first := <-started; first {
			for _, signal := range signals {
				_ = process.Signal(signal)
				time.Sleep(100 * time.Millisecond)
			}
		}
		<-r.Context().Done()
	}))
	t.Cleanup(node.Close)
	child := exec.CommandContext(t.Context(), "sh", "-c",
		before+`; exec "$0" find "$(printf %064d 1)" --trust-node --timeout 1h --node "$1"`, self, node.URL)
	child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1"}
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	started <- child.Process
	close(started)
	_ = child.Wait() // The status says it all.
	status, _ := child.ProcessState.Sys().(syscall.WaitStatus)
	return status
}

func TestAHangUpStopsTheProgramInGoodOrderUnlessItIsIgnored(t *testing.T) {
	if hungUp, ended := signalled(t, "true", syscall.SIGHUP, syscall.SIGTERM), signalled(t, "true", syscall.SIGTERM); hungUp != ended {
		t.Errorf("its status is %#x, and after SIGTERM %#x", hungUp, ended)
	}
	if status := signalled(t, `trap "" HUP`, syscall.SIGHUP, syscall.SIGKILL); !status.Signaled() {
		t.Errorf("it stopped with %d, though the signal was ignored", status.ExitStatus())
	}
}

func TestACrashHasNoExitCodeAndDumpsNoMemory(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT} {
		status := signalled(t, `ulimit -c "$(ulimit -Hc)"`, signal)
		// Under a hard limit of 0, Linux reports a dump that it pipes to a program, though that has no memory in it.
		var limit syscall.Rlimit
		_ = syscall.Getrlimit(syscall.RLIMIT_CORE, &limit)
		if !status.Signaled() || status.CoreDump() && limit.Max > 0 {
			t.Errorf("after %v its status is %#x", signal, status)
		}
	}
}

func TestAFailureBeforeMainDoesNotExitWithTheCodeOfARejection(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), self, "pay")
	child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1", "GOMEMLIMIT=1G"} // Go knows only "1GiB".
	said, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatal(err)
	}
	if code := child.ProcessState.ExitCode(); code == 0 || code == rejection(t) {
		t.Errorf("it exited with %d after %.60q", code, said)
	}
}

// rejection returns the exit code by which the program says no about money.
func rejection(t *testing.T) int {
	t.Chdir(t.TempDir())
	run := func(line string) int { return cli.Run(t.Context(), strings.Fields(line), io.Discard, io.Discard) }
	payee := ledger.Address{1}
	run("keys new payer.key")
	run("network init --account " + payee.String() + "=1")
	file, err := home.ReadNetwork("network.json")
	if err != nil {
		t.Fatal(err)
	}
	expired := client.Order{Payee: payee, Amount: 1, Expires: time.Unix(1e9, 0)}.Request(file.ChainID())
	code := run("pay --sign-only --network network.json --payments kept --save a --key payer.key --request " + expired)
	if code != 20 {
		t.Fatalf("a request that has expired is refused with %d", code)
	}
	return code
}
