//go:build !race

package main

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/knownissue"
)

// The race detector would fail first, in its own way.
func TestKnownIssueTooLittleAddressSpaceExitsWithTheCodeOfARejection(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -v 300000; exec "$0" pay`, self)
	child.Dir, child.Env = t.TempDir(), []string{asProgram + "=1"}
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
