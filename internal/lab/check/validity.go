package check

import (
	"fmt"
	"math"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// problems lists the ways in which the run was not the one that its scenario asked for.
func (r *run) problems(f Figures) (problems []string) {
	add := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	if len(r.Hosts) != r.Setup.HostCount || len(r.Nodes) != len(r.Setup.Nodes) {
		add("there are records of %d of %d hosts, and %d of %d nodes", len(r.Hosts), r.Setup.HostCount, len(r.Nodes), len(r.Setup.Nodes))
	}
	if r.unreadable != nil {
		add("part of the record is missing: %v", r.unreadable)
	}
	for _, host := range r.Hosts {
		for _, problem := range host.Problems {
			if len(problems) < violationsShown {
				add("host %d: %s", host.Index, problem)
			}
		}
	}
	for i, load := range r.Loads {
		// Four standard deviations of a Poisson count, and a hundredth for the edges of the span.
		expected := load.Rate * float64(load.SpanMs()) / 1000
		if load.Arrivals == 0 || float64(load.Arrivals) < 0.99*expected-4*math.Sqrt(expected) || load.Dropped > 0 || load.Late*100 > load.Arrivals {
			add("load %d fell short: %d of %.0f arrivals, %d late, %d dropped", i, load.Arrivals, expected, load.Late, load.Dropped)
		}
	}
	if unseen := r.unseenSteps(); len(unseen) > 0 {
		add("the load was to have bundles, and no step was any of %q", unseen)
	}
	for i, fault := range r.Faults {
		if len(fault.Evidence) == 0 {
			add("fault %d, %s, never bit", i, fault.Action)
		}
	}
	if unknown := len(r.Eras) + 1; len(r.Hosts) > 0 && r.firstSignatureIn(unknown) < r.Hosts[0].EndMs-r.Setup.SlotMs {
		add("nodes voted in era %d, and none gave a proof of its set", unknown)
	}
	low, high := max(r.Setup.GossipDelayMs[0], r.Setup.LinkDelayMs[0]), r.Setup.GossipDelayMs[1]
	if f.Gossip.P50+record.DelayBucketMs/2 < low || f.Gossip.P95 < high*7/10-record.DelayBucketMs {
		add("blocks spread in %d to %d ms, far under the delay asked for", f.Gossip.P5, f.Gossip.P95)
	}
	return problems
}

// busyFactor is how many times its target a node may take to recover on a busy machine. More is the node's own fault.
const busyFactor = 3

func missed(want record.Expect, f Figures, promisesOnly bool) (misses []string) {
	atMost := func(name string, gotMs, wantMs int64) {
		if !promisesOnly && wantMs != 0 && gotMs > wantMs {
			misses = append(misses, fmt.Sprintf("%s was %d ms; expected at most %d", name, gotMs, wantMs))
		}
	}
	recoversIn := func(name string, gotMs, wantMs int64) {
		if promisesOnly {
			wantMs *= busyFactor
		}
		if wantMs != 0 && gotMs > wantMs {
			misses = append(misses, fmt.Sprintf("%s was %d ms; expected at most %d", name, gotMs, wantMs))
		}
	}
	atLeast := func(name string, got, want int) {
		if got < want {
			misses = append(misses, fmt.Sprintf("%s was %d; expected at least %d", name, got, want))
		}
	}
	atMost("wait_p99", f.Wait.P99, want.WaitP99Ms)
	atMost("wait_max", f.Wait.Max, want.WaitMaxMs)
	atMost("calm_wait", f.CalmWaitMs, want.CalmWaitMs)
	recoversIn("catch_up_time", f.CatchUp.WorstMs, want.CatchUpTimeMs)
	atMost("handoff_gap", f.HandoffGapMs, want.HandoffGapMs)
	atMost("longest_silence", f.LongestSilenceMs, want.LongestSilenceMs)
	recoversIn("idle_syncing", f.IdleSyncingMs, want.IdleSyncingMs)
	recoversIn("recovery", f.RecoveryMs, want.RecoveryMs)
	if want.RecoveryMs != 0 && f.QuorumReturns == 0 {
		misses = append(misses, "recovery has a ceiling, but a lost quorum never returned after the terminal block")
	}
	for i, ceilingMs := range want.LoadWaitP99Ms {
		atMost(fmt.Sprintf("load %d's wait_p99", i), f.Loads[i].Wait.P99, ceilingMs)
		if ceilingMs != 0 && f.Loads[i].Timed == 0 {
			misses = append(misses, fmt.Sprintf("load %d sent nothing after the terminal block to hold to its wait_p99", i))
		}
	}
	if !promisesOnly && f.WorkRateShare < want.WorkRateShare {
		misses = append(misses, fmt.Sprintf("work_rate_share was %.2f; expected at least %v", f.WorkRateShare, want.WorkRateShare))
	}
	if want.RSSMB != 0 && f.NodeCost.RSSMBMax > int64(want.RSSMB) {
		misses = append(misses, fmt.Sprintf("rss_mb was %d; expected at most %d", f.NodeCost.RSSMBMax, want.RSSMB))
	}
	atLeast("eras", f.Eras, want.Eras)
	atLeast("snapshots", f.Snapshots, want.Snapshots)
	atLeast("busy_answers", f.BusyAnswers, want.BusyAnswers)
	atLeast("terminal_candidates", f.TerminalCandidates, want.TerminalCandidates)
	atLeast("shadow_blocks", f.ShadowBlocks, want.ShadowBlocks)
	atLeast("catch_up_blocks", f.CatchUp.Blocks, want.CatchUpBlocks)
	return misses
}
