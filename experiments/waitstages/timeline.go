package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// timeline prints what was signed in a span after the terminal block: one line for each statement, with when
// its first, middle and last signers signed it.
func timeline(r *record.Record, from, until time.Duration) {
	times, first := map[string][]int64{}, map[string]int{}
	for i := range r.Nodes {
		for _, s := range r.Nodes[i].Signatures {
			if atMs := s.TimeMs - r.TerminalMs(); atMs >= from.Milliseconds() && atMs < until.Milliseconds() {
				what := fmt.Sprintf("%-8s round %d slot %d.%d %.8s", s.Kind, s.Round, s.Slot, s.TurnInSlot, s.Block)
				if times[what] = append(times[what], atMs); atMs == slices.Min(times[what]) {
					first[what] = i
				}
			}
		}
	}
	byFirst := func(a, b string) int { return cmp.Compare(slices.Min(times[a]), slices.Min(times[b])) }
	for _, what := range slices.SortedFunc(maps.Keys(times), byFirst) {
		t := times[what]
		fmt.Printf("%7d %7d %7d %s by %d from node %d\n", slices.Min(t), check.Quantile(t, 0.5), slices.Max(t), what, len(t), first[what])
	}
}
