//go:build slow

package network

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/report"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

// In the stall no node names a head or a terminal block, and there is none on the old rules to do so.
func TestACutThatEndsAfterTheTerminalBlockEndsThoughEveryNodeIsSyncing(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "small-split"
seed = 6
run_until = "terminal+90s"
network = { nodes = 6, validators = 6, validator_nodes = 6, miners = 6, accounts = 100, merchants = 10, link_delay = ["20ms", "100ms"], work_block_time = "2s", handoff_after = "40s" }
load = [{ rate = 0.5 }]
fault = [{ at = "start+15s", until = "terminal+30s", action = "partition", target = { stake = 0.5 } }]
`))
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	_, result, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Progress: &said})
	if err != nil {
		t.Fatal(err)
	}
	if report.Summarize(&said, result); !result.Passed() {
		t.Error(said.String())
	}
}
