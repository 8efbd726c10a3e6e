package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// times has when each node finished a phase.
type times map[int]int64

func (t times) marks() [3]int64 {
	all := slices.Collect(maps.Values(t))
	return [3]int64{check.Quantile(all, 0.5), check.Quantile(all, 0.9), check.Quantile(all, 1)}
}

// A span is in seconds from the terminal block.
type span struct{ from, until int64 }

// spans suit scenarios/switch-day.toml: mining, the switch, a calm, a fifth of the stake down, its return, and a calm.
var spans = []span{{-30, 0}, {0, 10}, {10, 30}, {30, 90}, {90, 120}, {120, 150}}

// phases prints when half, nine tenths and all of the nodes had finished each phase, what the machines did meanwhile,
// and where the last nodes were.
func phases(r *record.Record, machines map[int]machine) {
	show := func(name string, t times) { fmt.Printf("%-44s %6d  by %d nodes\n", name, t.marks(), len(t)) }
	fmt.Println("ms from the terminal block: half, nine tenths, the last")
	show("names a terminal block", firstSaid(r, func(v record.View) bool { return v.Terminal.Hash != "" }))
	turns := gather(r)
	final := slices.DeleteFunc(slices.Sorted(maps.Keys(turns)), func(startMs int64) bool { return len(turns[startMs].ages) == 0 })
	for i, startMs := range final[:min(3, len(final))] {
		t, sinceMs := turns[startMs], startMs-r.TerminalMs()
		fmt.Printf("payload %d: its turn at %d, signed at %d\n", i+1, sinceMs, sinceMs+check.Quantile(t.published, 0))
		show("  has executed it, and votes", shifted(t.notarizes, sinceMs))
		show("  votes to finalize it", shifted(t.finalizes, sinceMs))
	}
	show("says that the handoff has settled", firstSaid(r, func(v record.View) bool { return v.Terminal.Settled }))
	for _, s := range spans {
		fromMs, untilMs := r.TerminalMs()+1000*s.from, r.TerminalMs()+1000*s.until
		fmt.Printf("\nfrom %+d to %+d s\n", s.from, s.until)
		var within []*turn
		for _, startMs := range final {
			if startMs >= fromMs && startMs < untilMs {
				within = append(within, turns[startMs])
			}
		}
		if len(within) > 0 {
			showWaits(r, fromMs, untilMs)
			showRounds(within)
		}
		if len(machines) > 0 {
			showMachines(r, machines, within, fromMs, untilMs)
		}
	}
}

// firstSaid leaves out the nodes that were not serving when the terminal block came.
func firstSaid(r *record.Record, says func(record.View) bool) times {
	t, terminalMs := times{}, r.TerminalMs()
	for _, n := range r.Nodes {
		next := slices.IndexFunc(n.Statuses, func(s record.Status) bool { return s.FromMs > terminalMs })
		if next < 1 || n.Statuses[next-1].Down || n.Statuses[next-1].Legacy {
			continue
		}
		if i := slices.IndexFunc(n.Statuses, func(s record.Status) bool { return says(s.View) }); i >= 0 {
			t[n.Index] = n.Statuses[i].FromMs - terminalMs
		}
	}
	return t
}

func shifted(t times, byMs int64) times {
	later := times{}
	for node, ms := range t {
		later[node] = ms + byMs
	}
	return later
}

func showWaits(r *record.Record, fromMs, untilMs int64) {
	var waits []int64
	for i := range r.Transfers {
		if t := &r.Transfers[i]; t.Kind == record.Ordinary && t.ArrivalMs >= fromMs && t.ArrivalMs < untilMs && t.Outcome() != nil {
			waits = append(waits, t.Outcome().AtMs-t.ArrivalMs)
		}
	}
	fmt.Printf("  wait: p50 %d, p99 %d, longest %d\n", check.Quantile(waits, 0.5), check.Quantile(waits, 0.99), check.Quantile(waits, 1))
}

func showRounds(within []*turn) {
	var rows [10][]int64
	for _, t := range within {
		notarizes, finalizes := t.notarizes.marks(), t.finalizes.marks()
		for i, ms := range slices.Concat([]int64{check.Quantile(t.ages, 0.5), check.Quantile(t.published, 0)}, notarizes[:], finalizes[:],
			[]int64{check.Quantile(t.receipts, 0.5), check.Quantile(t.receipts, 0.99)}) {
			rows[i] = append(rows[i], ms)
		}
	}
	var median [len(rows)]int64
	for i := range rows {
		median[i] = check.Quantile(rows[i], 0.5)
	}
	fmt.Printf("  the median of %d blocks, ms from its turn: sent %d before, signed %d, votes %d, votes to finalize %d, receipts p50 and p99 %d\n",
		len(within), median[0], median[1], median[2:5], median[5:8], median[8:])
}

// showMachines compares all machines with the tenth that cast most of the blocks' last tenth of votes.
func showMachines(r *record.Record, machines map[int]machine, within []*turn, fromMs, untilMs int64) {
	show := func(name string, hosts []int) {
		fmt.Printf("  %s:", name)
		for _, use := range usageNames {
			var sum float64
			for _, host := range hosts {
				sum += machines[host].usage(fromMs, untilMs)[use]
			}
			fmt.Printf(" %s %.1f", use, sum/float64(len(hosts)))
		}
		fmt.Println()
	}
	hosts := slices.Sorted(maps.Keys(machines))
	show("all machines", hosts)
	lateVotes, all, theirs := map[int]int{}, 0, 0
	for _, t := range within {
		ninetyMs := t.notarizes.marks()[1]
		for node, ms := range t.notarizes {
			if ms > ninetyMs {
				lateVotes[r.Setup.Nodes[node].Host]++
				all++
			}
		}
	}
	if all == 0 {
		return
	}
	slices.SortStableFunc(hosts, func(a, b int) int { return cmp.Compare(lateVotes[b], lateVotes[a]) })
	last := hosts[:(len(hosts)+9)/10]
	for _, host := range last {
		theirs += lateVotes[host]
	}
	show(fmt.Sprintf("machines %d, with %d%% of the last votes", last, 100*theirs/all), last)
}
