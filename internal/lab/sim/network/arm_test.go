package network

import (
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/plan"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/network"
)

// On a busy disk the file with the threshold can take seconds to write, and miners who lack it rightly mine on.
func TestAThresholdThatIsPassedOnItsWayToTheNodesBreaksNoPromise(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "armed-late"
seed = 1
run_until = "terminal+20s"
network = { nodes = 4, validators = 4, validator_nodes = 4, miners = 2, accounts = 100, merchants = 10, link_delay = ["20ms", "100ms"], work_block_time = "1s", handoff_after = "1s" }
load = [{ rate = 2 }]
`))
	if err != nil {
		t.Fatal(err)
	}
	planned, err := plan.New(played, 1)
	if err != nil {
		t.Fatal(err)
	}
	slowly := func(draft *network.File, _ home.Home) ([]byte, error) {
		if draft.Handoff != nil && draft.Handoff.Threshold != 0 {
			time.Sleep(8 * time.Second)
		}
		draft.Sign(planned.NetworkKey())
		return draft.Encode()
	}
	_, result, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Progress: t.Output(), Author: slowly})
	if err != nil {
		t.Fatal(err)
	}
	for name, promise := range result.Promises {
		if !promise.Held {
			t.Errorf("%s was broken %d times: %q", name, promise.Broken, promise.Violations)
		}
	}
}
