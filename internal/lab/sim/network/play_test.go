package network

import (
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/report"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
)

func TestAHandoffOutlivesALossOfPowerEverywhere(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "power"
seed = 1
run_until = "terminal+8s"
network = { nodes = 3, validators = 3, validator_nodes = 3, miners = 2, accounts = 100, merchants = 10, link_delay = ["20ms", "100ms"], work_block_time = "1s", handoff_after = "3s" }
load = [{ rate = 2 }]
fault = [{ at = "terminal+1s", for = "3s", action = "power_loss", target = { nodes = 1.0 } }]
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
