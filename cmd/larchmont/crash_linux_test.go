package main

import (
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync"
	"syscall"
	"testing"
)

func TestAFailureBeforeMainHasNoExitCode(t *testing.T) {
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "pay")
	child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1", "GOMEMLIMIT=1G"} // Go knows only "1GiB".
	if said, err := child.CombinedOutput(); child.ProcessState == nil || child.ProcessState.Exited() {
		t.Errorf("%v, after %.60q", err, said)
	}
}

func TestAContainersFirstProcessDoesNotCrashWithTheCodeOfARejection(t *testing.T) {
	called := make(chan struct{})
	call := sync.OnceFunc(func() { close(called) })
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		call()
		<-r.Context().Done()
	}))
	t.Cleanup(node.Close)
	id := "0000000000000000000000000000000000000000000000000000000000000001"
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "find", id, "--trust-node", "--timeout", "1h", "--node", node.URL)
	child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1"}
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID}
	if err := child.Start(); err != nil {
		t.Skip("this user may not make namespaces: ", err)
	}
	ended := make(chan error, 1)
	go func() { ended <- child.Wait(); call() }()
	<-called
	_ = child.Process.Signal(syscall.SIGILL) // If it has ended, its code says so.
	if err := <-ended; child.ProcessState.ExitCode() != 128+int(syscall.SIGABRT) {
		t.Error(err)
	}
}
