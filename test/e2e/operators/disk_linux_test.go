//go:build e2e

package operators

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

// Its control is TestAMistakeAtStartEndsTheNodeWithItsRemedy.
func TestADiskFaultSoonAfterTheStartDoesNotEndTheNode(t *testing.T) {
	w := newNetwork(t, 0.5, 0.5)
	w.awaitServing(w.nodes...)
	n := w.nodes[1]
	// No file of that one process can grow.
	w.must(unix.Prlimit(w.pids(n, home.EnginePart)[0], unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	w.await("the engine is started again", func() bool {
		if strings.Contains(w.read(n.log()), "could not start") {
			t.Fatal("the node ended")
		}
		return len(w.pids(n, home.EnginePart)) == 2
	})
	if w.awaitServing(n); len(w.pids(n, home.ConsensusPart)) != 1 {
		t.Error("the engine's fault took the consensus process with it")
	}
}
