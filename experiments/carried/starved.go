package main

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// printStarved says who waited longest, and whether that was to be taken by a node or to be taken by a block.
func printStarved(r *record.Record) {
	sent := map[string]int{}
	for i := range r.Transfers {
		sent[r.Transfers[i].Payer]++
	}
	for _, busy := range []bool{false, true} {
		var waits, refused []int64
		expired, late := 0, 0
		for i := range r.Transfers {
			t := &r.Transfers[i]
			outcome := t.Outcome()
			if t.Kind != record.Ordinary || outcome == nil || busy != (100*sent[t.Payer] > len(r.Transfers)) {
				continue
			}
			takenMs := outcome.AskedMs
			if first := slices.IndexFunc(t.Answers, func(a record.Answer) bool { return a.Status == "pending" }); first >= 0 {
				takenMs = min(takenMs, t.Answers[first].AskedMs)
			}
			waits, refused = append(waits, outcome.AtMs-t.ArrivalMs), append(refused, takenMs-t.ArrivalMs)
			if outcome.Status != "finalized" {
				expired++
			}
			if outcome.AtMs-t.ArrivalMs > 120_000 {
				late++
			}
		}
		if len(waits) > 0 {
			fmt.Printf("%s: %d, waits %s; until a node took it %s; %d over 120 s, %d expired\n",
				map[bool]string{true: "Busy payers", false: "Others"}[busy], len(waits), spread(waits), spread(refused), late, expired)
		}
	}
	var largestMB, cpuMs int64
	for _, n := range r.Nodes {
		for _, c := range n.Costs {
			largestMB = max(largestMB, c.RSSMB)
		}
		if len(n.Costs) > 0 {
			cpuMs += n.Costs[len(n.Costs)-1].CPUMs
		}
	}
	fmt.Printf("The largest node had %d MB. A node spent %d µs on a transfer.\n", largestMB, 1000*cpuMs/int64(len(r.Nodes)*len(r.Transfers)))
}

// spread gives the median, the p99 and the longest, in seconds.
func spread(ms []int64) string {
	slices.Sort(ms)
	at := func(percent int) float64 { return float64(ms[(len(ms)-1)*percent/100]) / 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.1f", at(50), at(99), at(100))
}
