//go:build slow

package network

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/rehearse"
	"github.com/larchmont-pay/larchmont/internal/lab/scenario"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Exactly two thirds of the stake are left, and one of those nodes loses its engine. It still says `here`, and later stops.
// The round gets one block and the head then stays, with a quorum here or without. The node returns with no chain.
func TestALongStallAddsOneBlockAndFinalityReturns(t *testing.T) {
	const slot, stallLasts, needed = 16 * time.Second, 4096 * time.Second, 1
	played, err := scenario.Parse([]byte(`
name = "long-stall"
seed = 1
run_until = "terminal+5400s"
network = { nodes = 3, validators = 3, validator_nodes = 3, miners = 1, accounts = 100, merchants = 10, link_delay = ["5ms", "10ms"], work_block_time = "10s", handoff_after = "200s", slot = "16s" }
load = [{ rate = 0.01 }]
`))
	if err != nil {
		t.Fatal(err)
	}
	meanwhile := func(l *rehearse.Live) {
		view := func() (consensus rest.Consensus) {
			var handoff rest.Handoff
			if l.API.Get(context.Background(), 0, "/v1/handoff", &handoff) == nil && handoff.Consensus != nil {
				consensus = *handoff.Consensus
			}
			return consensus
		}
		finalized := func(node int) uint64 { return l.API.Status(context.Background(), node).Finalized.Height }
		for finalized(0) == 0 {
			time.Sleep(slot)
		}
		defer l.Kill(2, scenario.Both)()
		startEngine := l.Kill(needed, "engine")
		time.Sleep(4 * slot)
		// The stalled round gets one block, once a rank of the sound node has its window. There are two windows to a slot.
		stalled := view()
		for range beacon.Ranks / 2 * beacon.TurnsPerSlot {
			if stalled.HeadSlot != stalled.FinalizedSlot {
				break
			}
			time.Sleep(slot / beacon.TurnsPerSlot)
			stalled = view()
		}
		stalledIn := stalled.HeadSlot
		time.Sleep(stallLasts + 120*slot)
		startConsensus := l.Kill(needed, "consensus")
		time.Sleep(48 * slot)
		if head := view().HeadSlot; head != stalledIn {
			t.Errorf("the head moved from slot %d to %d", stalledIn, head)
		}
		must(t, l.Home(needed).RemoveChain(home.Parts()...))
		before := lastFinal(t, l, 0).Height
		startEngine()
		startConsensus()
		for began := time.Now(); finalized(needed) <= before+10; time.Sleep(time.Second) {
			if time.Since(began) > 16*slot {
				t.Error("finality has not returned in an epoch")
				return
			}
		}
	}
	var said strings.Builder
	_, report, err := Play(t, Options{Scenario: played, OutDir: t.TempDir(), Progress: &said, Meanwhile: meanwhile})
	if err != nil {
		t.Fatal(err, said.String())
	}
	for name, promise := range report.Promises {
		if !promise.Held && name != "live" && name != "labelled" { // The checker does not know that the quorum was taken away.
			t.Errorf("%s: %v", name, promise.Violations)
		}
	}
	if len(report.Problems) > 0 { // A receipt that could not be had or checked is one.
		t.Error(report.Problems)
	}
}
