//go:build slow

package network

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Four nodes hold a quarter of the stake each, and have run for long enough to prune. Node 0, the only archive, goes down. Node 1
// loses its engine's disk, so voting stalls until it has a snapshot. Meanwhile the engines of the other two are restarted.
// Three quarters of the stake are then online and connected.
func TestAWipedValidatorReturnsInAStallThoughItsPeersHaveRestarted(t *testing.T) {
	played, err := scenario.Parse([]byte(`
name = "no-snapshot"
seed = 1
run_until = "terminal+10m"
network = { nodes = 4, validators = 4, validator_nodes = 4, miners = 2, accounts = 100, merchants = 10, link_delay = ["20ms", "50ms"], work_block_time = "30s", handoff_after = "2m", slot = "30s", history = "70m" }
load = [{ rate = 0.02, lifetime = "30m", until = "terminal+5m" }]
`))
	if err != nil {
		t.Fatal(err)
	}
	ctx, out := context.Background(), t.TempDir()
	meanwhile := func(live *rehearse.Live) {
		finalized := func(node int) (height uint64) {
			var status rest.Status
			if live.API.Get(ctx, node, "/v1/status", &status) == nil && status.Finalized != nil {
				height = status.Finalized.Height
			}
			return height
		}
		for finalized(2) < 680 { // The first 256 blocks go once the snapshot at 640 is final.
			time.Sleep(time.Minute)
		}
		defer live.Kill(0, scenario.Both)()
		start := live.Kill(1, scenario.Engine)
		time.Sleep(time.Minute)
		if err := live.Home(1).RemoveChain(home.EnginePart); err != nil {
			t.Error(err)
		}
		for node := 2; node < 4; node++ {
			again := live.Kill(node, scenario.Engine)
			time.Sleep(5 * time.Second)
			again()
			time.Sleep(time.Minute)
		}
		time.Sleep(5 * time.Minute)
		stalledAt := finalized(2)
		start()
		const epoch = 16 * 30 * time.Second
		for began := time.Now(); finalized(2) <= stalledAt; time.Sleep(time.Minute) {
			if time.Since(began) > 4*epoch {
				log, _ := os.ReadFile(filepath.Join(out, "logs", "node1-engine.log"))
				lines := strings.Split(strings.TrimSpace(string(log)), "\n")
				t.Errorf("nothing has been final for 4 epochs, since height %d; node 1 last logged: %s", stalledAt, lines[len(lines)-1])
				return
			}
		}
	}
	if _, _, err := Play(t, Options{Scenario: played, OutDir: out, Meanwhile: meanwhile}); err != nil {
		t.Fatal(err)
	}
}
