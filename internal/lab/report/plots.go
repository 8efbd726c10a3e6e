package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/check"
	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

func quantile(q float64) func([]float64) float64 {
	return func(samples []float64) float64 { return check.Quantile(samples, q) }
}

func count(samples []float64) float64 { return float64(len(samples)) }

func (t timeline) add(b bins, atMs int64, sample float64) {
	b[t.bin(atMs)] = append(b[t.bin(atMs)], sample)
}

func (t timeline) waits(report *check.Report) chart {
	waits := t.newBins()
	for arrivalMs, waitMs := range report.Outcomes {
		if arrivalMs >= t.zeroMs {
			t.add(waits, arrivalMs, float64(waitMs)/1000)
		}
	}
	return t.chart("Seconds to a final outcome, by time of sending", series{"median", waits, quantile(0.5)}, series{"p99", waits, quantile(0.99)})
}

// eachView visits what each node was saying in the middle of each bin.
func (t timeline) eachView(visit func(atMs int64, view record.View)) {
	for _, node := range t.Nodes {
		statuses := node.Statuses
		for atMs := t.fromMs + t.binMs/2; atMs < t.untilMs && len(statuses) > 0; atMs += t.binMs {
			for len(statuses) > 1 && statuses[1].FromMs <= atMs {
				statuses = statuses[1:]
			}
			visit(atMs, statuses[0].View)
		}
	}
}

func (t timeline) heights() chart {
	head, finalized, shadow := t.newBins(), t.newBins(), t.newBins()
	t.eachView(func(atMs int64, view record.View) {
		switch {
		case view.Head.Hash == "":
		case view.Legacy:
			t.add(shadow, atMs, float64(view.Head.Height))
		default:
			t.add(head, atMs, float64(view.Head.Height))
		}
		if view.Finalized.Hash != "" {
			t.add(finalized, atMs, float64(view.Finalized.Height))
		}
	})
	return t.chart("Height, at the median node", series{"head", head, quantile(0.5)}, series{"finalized", finalized, quantile(0.5)}, series{"head on the old rules", shadow, quantile(0.5)})
}

func (t timeline) catchUp() chart {
	syncing, down := t.newBins(), t.newBins()
	flag := map[bool]float64{true: 1}
	t.eachView(func(atMs int64, view record.View) {
		t.add(syncing, atMs, flag[view.Syncing])
		t.add(down, atMs, flag[view.Down])
	})
	flagged := func(samples []float64) float64 {
		return count(slices.DeleteFunc(slices.Clone(samples), func(s float64) bool { return s == 0 }))
	}
	return t.chart("Nodes away from the head", series{"catching up", syncing, flagged}, series{"not answering", down, flagged})
}

// costs counts each sample in every bin since the node's last. A large run samples less often than once a bin,
// so a bin would otherwise show only the few nodes that happened to be sampled in it.
// A node that is stopped is left out.
func (t timeline) costs(title string, sample func(before, now record.Cost) float64) chart {
	costs := t.newBins()
	for _, node := range t.Nodes {
		for i := 1; i < len(node.Costs); i++ {
			before, now := node.Costs[i-1], node.Costs[i]
			if before.AtMs < t.fromMs || now.AtMs <= before.AtMs || now.RSSMB == 0 {
				continue
			}
			for bin := min(t.bin(before.AtMs)+1, t.bin(now.AtMs)); bin <= t.bin(now.AtMs); bin++ {
				costs[bin] = append(costs[bin], sample(before, now))
			}
		}
	}
	return t.chart(title, series{"median node", costs, quantile(0.5)}, series{"busiest node", costs, quantile(1)})
}

func (t timeline) cores() chart {
	return t.costs("Cores, both processes", func(before, now record.Cost) float64 {
		return float64(now.CPUMs-before.CPUMs) / float64(now.AtMs-before.AtMs)
	})
}

func (t timeline) memory() chart {
	return t.costs("Resident MB, both processes", func(_, now record.Cost) float64 { return float64(now.RSSMB) })
}

func (t timeline) sending() chart {
	rates := t.newBins()
	for _, node := range t.Nodes {
		for i := 1; i < len(node.PeerTraffic); i++ {
			if before, now := node.PeerTraffic[i-1], node.PeerTraffic[i]; before.AtMs >= t.fromMs && now.AtMs > before.AtMs {
				t.add(rates, now.AtMs, 1000*float64(now.TotalKB().Out)/float64(now.AtMs-before.AtMs))
			}
		}
	}
	return t.chart("KB/s sent to peers, both processes", series{"median node", rates, quantile(0.5)}, series{"busiest node", rates, quantile(1)})
}

// faultBand is a fault's span on the time axis, and its row in the table.
type faultBand struct {
	X, Width     float64
	Action, When string
	Nodes        int
	Effects      []string
}

func (t timeline) faults() (bands []faultBand) {
	for _, f := range t.Faults {
		band := faultBand{Action: f.Action, Nodes: len(f.Targets), When: "never began"}
		if f.FromMs != 0 {
			band.X, band.Width = t.x(f.FromMs), max(t.x(f.UntilMs)-t.x(f.FromMs), 2)
			band.When = fmt.Sprintf("%+d s to %+d s", (f.FromMs-t.zeroMs)/1000, (f.UntilMs-t.zeroMs)/1000)
		}
		effects := map[string]int64{}
		for _, e := range f.Evidence {
			effects[e.What] += e.Count
		}
		for _, what := range slices.Sorted(maps.Keys(effects)) {
			band.Effects = append(band.Effects, fmt.Sprint(effects[what], " ", what))
		}
		bands = append(bands, band)
	}
	return bands
}
