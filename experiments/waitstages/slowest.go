package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// slowest prints a sample of the slowest fiftieth of the transfers, which set the p99, each with all of its merchant's calls.
// It ends with how many of them each node was the first to take.
func slowest(r *record.Record, count int) {
	var timed []*record.Transfer
	terminalMs := r.TerminalMs()
	for i := range r.Transfers {
		if t := &r.Transfers[i]; t.Outcome() != nil && t.Kind == record.Ordinary && t.ArrivalMs > terminalMs {
			timed = append(timed, t)
		}
	}
	waitMs := func(t *record.Transfer) int64 { return t.Outcome().AtMs - t.ArrivalMs }
	slices.SortFunc(timed, func(a, b *record.Transfer) int { return cmp.Compare(waitMs(b), waitMs(a)) })
	timed, takenBy := timed[:len(timed)/50], map[int]int{}
	for i, t := range timed {
		calls := slices.DeleteFunc(slices.Clone(t.Answers), func(a record.Answer) bool { return a.Call != record.Submit })
		if first := slices.IndexFunc(calls, func(a record.Answer) bool { return a.Status != "" }); first >= 0 {
			takenBy[calls[first].Node]++
		}
		if i%max(len(timed)/count, 1) != 0 {
			continue
		}
		fmt.Printf("%+7.2fs waited %d ms, %d for its block:", float64(t.ArrivalMs-terminalMs)/1000, waitMs(t), t.Outcome().Block.TimeMs-t.ArrivalMs)
		for _, a := range calls {
			fmt.Printf(" node %d %s at %d;", a.Node, cmp.Or(a.Status, a.Code, "failed"), a.AtMs-t.ArrivalMs)
		}
		fmt.Println()
	}
	fmt.Println("first taken by", takenBy)
}
