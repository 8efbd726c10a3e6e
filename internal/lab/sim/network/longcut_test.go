//go:build slow

package network

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/link"
	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Node 3 holds 30% of the stake, and is cut off. The other 70% finalize 2,400 blocks, and then lose power. Node 3 makes no block
// meanwhile. Then the cut heals, and nodes 0 and 2 come back, so that 80% of the stake is online and connected.
func TestFinalityResumesThoughANeededNodeWasLongCutOff(t *testing.T) {
	const slot, cutSlots = 500 * time.Millisecond, 8800
	played, err := scenario.Parse([]byte(`
name = "long-cut"
seed = 1
run_until = "terminal+40s"
network = { nodes = 4, validators = 10, validator_nodes = 4, miners = 2, accounts = 100, merchants = 10, link_delay = ["5ms", "10ms"], work_block_time = "2s", handoff_after = "30s", slot = "500ms" }
load = [{ rate = 0.5, until = "terminal+10s" }]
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
		headSlot := func(node int) uint64 {
			var handoff rest.Handoff
			if err := live.API.Get(ctx, node, "/v1/handoff", &handoff); err != nil || handoff.Consensus == nil {
				t.Errorf("node %d names no head: %v", node, err)
				return 0
			}
			return handoff.Consensus.HeadSlot
		}
		if held := len(live.Plan.Nodes[3].Validators); held != 3 {
			t.Errorf("node 3 has %d of the ten validators", held)
			return
		}
		for finalized(3) < 60 {
			time.Sleep(time.Second)
		}
		heal, cutAt, from := live.Links.Impose(&link.Rule{Targets: map[int]bool{3: true}, Layers: link.Engine | link.Consensus}), time.Now(), finalized(3)
		const epoch = 16 * slot
		time.Sleep(epoch)
		cutIn := headSlot(3)
		for finalized(0) < from+2400 {
			time.Sleep(time.Second)
		}
		stalledAt := finalized(0) + 10
		t.Logf("cut at height %d; the others stop at %d, after %d slots", from, finalized(0), time.Since(cutAt)/slot)
		defer live.Kill(1, scenario.Both)()
		start0, start2 := live.Kill(0, scenario.Both), live.Kill(2, scenario.Both)
		time.Sleep(time.Until(cutAt.Add(time.Duration(cutSlots) * slot)))
		if head := headSlot(3); head > cutIn {
			t.Errorf("the head of node 3 went from slot %d to %d while it was cut off", cutIn, head)
		}
		heal()
		start0()
		start2()
		began := time.Now()
		for ; finalized(0) <= stalledAt; time.Sleep(time.Second) {
			if time.Since(began) > 40*epoch {
				log, _ := os.ReadFile(filepath.Join(out, "logs", "node3-consensus.log"))
				lines := strings.Split(strings.TrimSpace(string(log)), "\n")
				t.Errorf("nothing has been final for 40 epochs; node 3 last logged:\n%s", strings.Join(lines[len(lines)-4:], "\n"))
				return
			}
		}
		if t.Logf("finality came back after %v", time.Since(began)); time.Since(began) > 3*epoch {
			t.Error("want three epochs at most")
		}
	}
	if _, _, err := Play(t, Options{Scenario: played, OutDir: out, Meanwhile: meanwhile}); err != nil {
		t.Fatal(err)
	}
}
