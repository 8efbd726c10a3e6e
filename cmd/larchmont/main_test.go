package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

const asProgram = "TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	m.Run()
}

func TestACrashHasNoExitCodeAndDumpsNoMemory(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT} {
		started := make(chan *os.Process, 1)
		node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if process, first := <-started; first {
				_ = process.Signal(signal)
			}
			<-r.Context().Done()
		}))
		t.Cleanup(node.Close)
		child := exec.CommandContext(t.Context(), "sh", "-c",
			`ulimit -c "$(ulimit -Hc)"; exec "$0" find "$(printf %064d 1)" --trust-node --timeout 1h --node "$1"`, self, node.URL)
		child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1"}
		if err := child.Start(); err != nil {
			t.Fatal(err)
		}
		started <- child.Process
		close(started)
		err := child.Wait()
		// Under a hard limit of 0, Linux reports a dump that it pipes to a program, though that has no memory in it.
		var limit syscall.Rlimit
		_ = syscall.Getrlimit(syscall.RLIMIT_CORE, &limit)
		if status, _ := child.ProcessState.Sys().(syscall.WaitStatus); !status.Signaled() || status.CoreDump() && limit.Max > 0 {
			t.Errorf("after %v: %v", signal, err)
		}
	}
}

func TestKnownIssueAFailureBeforeMainExitsWithTheCodeOfARejection(t *testing.T) {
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
	var symptom error
	if child.ProcessState.ExitCode() == 2 {
		symptom = fmt.Errorf("it exited with 2 after %.60q", said)
	}
	knownissue.Shows(t, symptom)
}
