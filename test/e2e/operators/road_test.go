//go:build e2e

package operators

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/protocol/rest"
)

func TestTheRunbookTakesFourNodesFromTheOldRulesToAFinalHandoffAndNothingStops(t *testing.T) {
	w := newNetwork(t, 0.25, 0.25, 0.25, 0.25)
	w.awaitServing(w.nodes...)
	load := w.startLoad(w.nodes...)
	first := w.nodes[0]
	awaitBlocks := func(count uint64) {
		head, err := first.Handoff(t.Context())
		w.must(err)
		w.awaitEach("has more blocks", func(h rest.Handoff) bool { return !h.Sync.Syncing && h.Sync.Height >= head.Sync.Height+count }, w.nodes...)
	}
	awaitBlocks(10)
	if stdout, _, code := w.try("handoff status --home %s", first.home); code != 2 || !strings.Contains(stdout, "shadow chain") {
		t.Fatalf("on the old rules, status gave exit code %d and\n%s", code, stdout)
	}

	// Half stop, as they would for a new program; the others take the file as they run.
	w.run("network upgrade network.json")
	for i, n := range w.nodes {
		if i%2 == 0 {
			w.stop(n.supervisor, syscall.SIGTERM)
		}
		if w.install("network.json", n); i%2 == 0 {
			w.start(n)
		}
		w.awaitEach("is upgraded", func(h rest.Handoff) bool { return h.Rules == rest.RulesUpgraded && !h.Sync.Syncing }, n)
		awaitBlocks(2)
	}

	w.refused("no beacon chain", "handoff plan --home %s --at 1m", first.home)
	w.startBeacon("", 2, 2, 2, 2)
	w.refused("still needs a deposit", "validator deposit --home %s --key owner.key", first.home)
	w.install(w.schedule("plan --at 40s"), w.nodes[1:]...)
	w.awaitReady(w.nodes...)
	w.run("handoff status --home %s", first.home)

	terminal := w.awaitSettled(w.nodes...)
	awaitBlocks(3)
	w.run("status --home %s", first.home)
	chain := load.finish(w.nodes...)

	if load.longestTake > pauseMax {
		t.Errorf("for %v no node would take a transfer", load.longestTake)
	}
	for height, block := range chain[2:] { // The wait for block 1 is the nodes' start.
		if gap := time.Duration(block.TimeMs-chain[height+1].TimeMs) * time.Millisecond; gap > pauseMax {
			t.Errorf("the chain stood still for %v before block %d", gap, block.Height)
		}
		if (block.Kind == rest.KindStaked) != (block.Height > terminal.Height) {
			t.Errorf("block %d is %s, and the terminal block is %d", block.Height, block.Kind, terminal.Height)
		}
	}
	for _, line := range []string{"counting down to the handoff", "mining is over"} {
		if !strings.Contains(w.read(first.log()), line) {
			t.Errorf("the log never says %q", line)
		}
	}
}
