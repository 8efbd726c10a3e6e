//go:build e2e

package consensus

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/e2e/harness"
)

// The benchmark checks its own answers. This keeps it working, at a size that says nothing of speed.
func TestTheCatchupBenchmarkBringsANodeBack(t *testing.T) {
	for _, name := range []string{"restart", "empty", "stalled"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			history := map[string]string{"empty": "1100"}[name] // Enough for a checkpoint.
			if history == "" {
				history = "20"
			}
			bench := exec.CommandContext(t.Context(), harness.Lab(), "bench", "catchup", "--json", "--out", t.TempDir(),
				"--case", name, "--state-mb", "1", "--validators", "6", "--rate", "2", "--history", history, "--blocks", "40")
			bench.Stderr = os.Stderr
			output, err := bench.Output()
			var result struct{ Blocks, Seconds float64 }
			if err != nil || json.NewDecoder(strings.NewReader(string(output))).Decode(&result) != nil || result.Seconds == 0 {
				t.Fatalf("%v: %s", err, output)
			}
			if name != "restart" && result.Blocks < 40 {
				t.Errorf("it came %v blocks", result.Blocks)
			}
		})
	}
}
