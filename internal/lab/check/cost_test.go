package check

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func TestEachLevelOfLoadHasItsOwnCostWithoutTheMining(t *testing.T) {
	var node record.Node
	var cpuMs int64
	for atMs := int64(0); atMs <= 100_000; atMs += 2000 {
		usedMs := int64(2000)
		if atMs > 60_000 {
			usedMs = 400
		} else if atMs > 20_000 {
			usedMs = 100
		}
		cpuMs += usedMs
		node.Costs = append(node.Costs, record.Cost{AtMs: atMs, CPUMs: cpuMs})
		node.PeerTraffic = append(node.PeerTraffic, record.PeerTraffic{AtMs: atMs, KB: map[string]record.Flow{"a": {In: usedMs}, "b": {In: usedMs, Out: 6}}})
	}
	r := &run{terminalMs: 18_000, healedMs: 100_000, Record: &record.Record{
		Setup: &record.Setup{Nodes: make([]record.NodeSetup, 1)}, Nodes: []record.Node{node},
		Loads: []record.Traffic{{Rate: 104, UntilMs: 99_990}, {Rate: 896, FromMs: 60_000, UntilMs: 100_000}},
	}}
	levels := r.measureLevels(20_000)
	if len(levels) != 2 {
		t.Fatalf("got %+v", levels)
	}
	for i, want := range []struct{ rate, cores, kbIn float64 }{{104, 0.05, 100}, {1000, 0.2, 400}} {
		got := levels[i].NodeCost
		if levels[i].Rate != want.rate || got.CoresP50 != want.cores || got.KBPerS.InP50 != want.kbIn || got.ByProtocol["b"].OutMax != 3 {
			t.Errorf("level %d is %+v, not %+v", i, levels[i], want)
		}
	}
}
