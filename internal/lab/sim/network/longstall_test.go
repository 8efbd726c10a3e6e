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
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/rest"
)

// Exactly two thirds of the stake are left, and one of those nodes loses its engine. It still says `here`, so past the first hour
// fillers in odd slots carry certificates. Then it stops, and they thin out. It returns with no chain, and must fetch them all.
func TestANodeCatchesUpThroughFillersWithHereCertificatesAndFinalityReturns(t *testing.T) {
	playLongStall(t, ledger.Version2)
}

// In the same stall under version 3, the round gets one block and the head then stays, with a quorum here or without.
func TestUnderVersion3ALongStallAddsOneBlockAndFinalityReturns(t *testing.T) {
	playLongStall(t, ledger.Version3)
}

func playLongStall(t *testing.T, rules ledger.Version) {
	const slot, fullRate, needed = 16 * time.Second, 4096 * time.Second, 1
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
	played.Network.FirstVersion = rules.Number()
	meanwhile := func(l *rehearse.Live) {
		view := func() (consensus rest.Consensus) {
			var handoff rest.Handoff
			if l.API.Get(context.Background(), 0, "/v1/handoff", &handoff) == nil && handoff.Consensus != nil {
				consensus = *handoff.Consensus
			}
			return consensus
		}
		finalized := func(node int) uint64 { return l.API.Status(context.Background(), node).Finalized.Height }
		oddHeadWithin := func(slots int) bool {
			from := view().Slot
			for range slots {
				time.Sleep(slot)
				if head := view().HeadSlot; head > from && head%2 == 1 {
					return true
				}
			}
			return false
		}
		for finalized(0) == 0 {
			time.Sleep(slot)
		}
		defer l.Kill(2, scenario.Both)()
		startEngine := l.Kill(needed, "engine")
		time.Sleep(4 * slot)
		// The stalled round gets one block, once a rank of the sound node has its window. There are two windows to a slot.
		stalled, fullRateEnds := view(), time.Now().Add(fullRate)
		for range beacon.Ranks / 2 * beacon.TurnsPerSlot {
			if stalled.HeadSlot != stalled.FinalizedSlot {
				break
			}
			time.Sleep(slot / beacon.TurnsPerSlot)
			stalled = view()
		}
		stalledIn := stalled.HeadSlot
		time.Sleep(time.Until(fullRateEnds))
		if oddHeadWithin(120) != rules.HasFillers() {
			t.Errorf("with a quorum here, a filler must take an odd slot exactly if %s has fillers", rules)
		}
		startConsensus := l.Kill(needed, "consensus")
		if time.Sleep(18 * slot); oddHeadWithin(30) {
			t.Error("with no quorum here, a filler took an odd slot")
		}
		if head := view().HeadSlot; !rules.HasFillers() && head != stalledIn {
			t.Errorf("the head moved from slot %d to %d", stalledIn, head)
		}
		for _, name := range []string{"engine", "consensus"} {
			must(t, os.RemoveAll(filepath.Join(string(l.Home(needed)), name)))
		}
		before := finalized(0)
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
