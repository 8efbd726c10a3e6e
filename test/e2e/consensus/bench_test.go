//go:build e2e

package consensus

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	lab "github.com/larchmont-pay/larchmont/internal/lab/bench"
	"github.com/larchmont-pay/larchmont/test/e2e/harness"
)

// The benchmark checks its own answers. This keeps it working, at a size that says nothing of speed.
func TestTheCatchupBenchmarkBringsANodeBack(t *testing.T) {
	for _, name := range []string{"restart", "empty"} {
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

func TestTheCatchupBenchmarkTimesAServersVotes(t *testing.T) {
	t.Parallel()
	bench := exec.CommandContext(t.Context(), harness.Lab(), "bench", "catchup", "--json", "--out", t.TempDir(), "--case", "serving",
		"--state-mb", "60", "--validators", "6", "--rate", "2", "--history", "1100", "--blocks", "10", "--takers", "2", "--slots", "6")
	bench.Stderr = os.Stderr
	output, err := bench.Output()
	var result lab.CatchupResult
	if err != nil || json.Unmarshal(output, &result) != nil || result.Serving == nil {
		t.Fatalf("%v: %s", err, output)
	}
	if s := result.Serving; s.MbitPerSecond == 0 || s.Serving.Own.Counted.Count+s.Serving.Peers.Counted.Count == 0 {
		t.Errorf("nothing was served, or no vote was timed meanwhile: %s", output)
	}
}
