package check

import (
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

const (
	// levelSettlesMs is left out at the start of a level, while blocks still carry the load before it.
	levelSettlesMs = 4_000
	levelMinMs     = 12_000
)

// NodeCost is over the upgraded nodes, both processes together: the median node's, and the most of any.
type NodeCost struct {
	CoresP50 float64 `json:"cores_p50"`
	CoresMax float64 `json:"cores_max"`
	// RSSMBP50 and RSSMBMax are of each node's peak.
	RSSMBP50       int64   `json:"rss_mb_p50"`
	RSSMBMax       int64   `json:"rss_mb_max"`
	EngineCoresP50 float64 `json:"engine_cores_p50"`
	EngineRSSMBP50 int64   `json:"engine_rss_mb_p50"`
	StateBytes     int64   `json:"state_bytes"`
	// The rest is traffic with peers, as record.PeerTraffic counts it.
	KBPerS       Rates            `json:"kb_per_s"`
	MessagesPerS Rates            `json:"messages_per_s"`
	ByProtocol   map[string]Rates `json:"kb_per_s_by_protocol,omitempty"`
}

// Rates are the median node's and the busiest's, in each direction.
type Rates struct {
	InP50  float64 `json:"in_p50"`
	InMax  float64 `json:"in_max"`
	OutP50 float64 `json:"out_p50"`
	OutMax float64 `json:"out_max"`
}

// Level is a stretch after the first receipt in which no load block began or ended.
type Level struct {
	// Rate is the transfers a second asked for, by all load blocks together.
	Rate float64 `json:"rate"`
	// CarriedPerS is how many became final.
	CarriedPerS float64 `json:"carried_per_s"`
	// FromMs and UntilMs count from the terminal block.
	FromMs   int64    `json:"from_ms"`
	UntilMs  int64    `json:"until_ms"`
	Wait     Waits    `json:"wait_ms"`
	NodeCost NodeCost `json:"node_cost"`
}

func (r *run) measureLevels(stakedMs int64) (levels []Level) {
	edges := []int64{stakedMs, r.healedMs}
	for _, l := range r.Loads {
		edges = append(edges, l.FromMs, l.UntilMs)
	}
	edges = slices.DeleteFunc(edges, func(atMs int64) bool { return atMs < stakedMs || atMs > r.healedMs })
	slices.Sort(edges)
	for i := 1; i < len(edges); i++ {
		fromMs, untilMs := edges[i-1]+levelSettlesMs, edges[i]
		if untilMs-fromMs < levelMinMs {
			continue
		}
		level := Level{FromMs: fromMs - r.terminalMs, UntilMs: untilMs - r.terminalMs, NodeCost: r.measureCost(fromMs, untilMs)}
		for _, l := range r.Loads {
			if l.FromMs <= fromMs && untilMs <= l.UntilMs {
				level.Rate += l.Rate
			}
		}
		var waits []int64
		for _, t := range r.timings {
			if t.ordinary && fromMs <= t.arrivalMs && t.arrivalMs <= untilMs {
				waits = append(waits, r.waitOf(t))
			}
		}
		level.CarriedPerS = r.carriedPerS(fromMs, untilMs)
		level.Wait = waitsOf(waits)
		levels = append(levels, level)
	}
	return levels
}

// carriedPerS counts the transfers of the blocks that were first called final in a span.
func (r *run) carriedPerS(fromMs, untilMs int64) float64 {
	carried := 0
	for height, seenMs := range r.finalSeenMs {
		if fromMs < seenMs && seenMs <= untilMs {
			carried += r.chain[height].Size()
		}
	}
	return math.Round(1000 * float64(carried) / float64(max(untilMs-fromMs, 1)))
}

func (r *run) measureCost(fromMs, untilMs int64) NodeCost {
	var cores, engineCores []float64
	var peaks, enginePeaks, sizes []int64
	var traffic trafficTally
	for _, node := range r.Nodes {
		samples := slices.DeleteFunc(slices.Clone(node.Costs), func(c record.Cost) bool { return c.AtMs < fromMs || c.AtMs > untilMs })
		if r.Setup.Nodes[node.Index].Legacy || len(samples) < 2 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		share := func(cpuMs int64) float64 { return math.Round(1000*float64(cpuMs)/float64(last.AtMs-first.AtMs)) / 1000 }
		cores, engineCores = append(cores, share(last.CPUMs-first.CPUMs)), append(engineCores, share(last.EngineCPUMs-first.EngineCPUMs))
		var peak, enginePeak int64
		for _, c := range samples {
			peak, enginePeak = max(peak, c.RSSMB), max(enginePeak, c.EngineRSSMB)
		}
		peaks, enginePeaks, sizes = append(peaks, peak), append(enginePeaks, enginePeak), append(sizes, node.StateBytes)
		traffic.add(slices.DeleteFunc(slices.Clone(node.PeerTraffic), func(p record.PeerTraffic) bool { return p.AtMs < fromMs || p.AtMs > untilMs }))
	}
	cost := NodeCost{
		CoresP50: Quantile(cores, 0.5), CoresMax: Quantile(cores, 1), RSSMBP50: Quantile(peaks, 0.5), RSSMBMax: Quantile(peaks, 1),
		EngineCoresP50: Quantile(engineCores, 0.5), EngineRSSMBP50: Quantile(enginePeaks, 0.5), StateBytes: Quantile(sizes, 0.5),
		KBPerS: traffic.rates(traffic.kb), MessagesPerS: traffic.rates(traffic.messages), ByProtocol: map[string]Rates{},
	}
	for name, flows := range traffic.byProtocol {
		if rates := traffic.rates(flows); max(rates.InMax, rates.OutMax) >= 1 {
			cost.ByProtocol[name] = rates
		}
	}
	return cost
}

// trafficTally holds each node's totals, and the time that they took.
type trafficTally struct {
	spansMs      []int64
	kb, messages []record.Flow
	// byProtocol's slices stop short where the last nodes never used a protocol.
	byProtocol map[string][]record.Flow
}

func (t *trafficTally) add(samples []record.PeerTraffic) {
	if len(samples) < 2 {
		return
	}
	if t.byProtocol == nil {
		t.byProtocol = map[string][]record.Flow{}
	}
	node := len(t.spansMs)
	var kb, messages record.Flow
	for _, sample := range samples[1:] { // The first tells of the time before it.
		kb, messages = kb.Plus(sample.TotalKB()), messages.Plus(sample.Messages)
		for name, flow := range sample.KB {
			flows := append(t.byProtocol[name], make([]record.Flow, node+1-len(t.byProtocol[name]))...)
			flows[node] = flows[node].Plus(flow)
			t.byProtocol[name] = flows
		}
	}
	t.spansMs = append(t.spansMs, samples[len(samples)-1].AtMs-samples[0].AtMs)
	t.kb, t.messages = append(t.kb, kb), append(t.messages, messages)
}

func (t *trafficTally) rates(flows []record.Flow) Rates {
	in, out := make([]float64, len(t.spansMs)), make([]float64, len(t.spansMs))
	for node, flow := range flows {
		perSecond := func(count int64) float64 { return math.Round(10_000*float64(count)/float64(t.spansMs[node])) / 10 }
		in[node], out[node] = perSecond(flow.In), perSecond(flow.Out)
	}
	return Rates{InP50: Quantile(in, 0.5), InMax: Quantile(in, 1), OutP50: Quantile(out, 0.5), OutMax: Quantile(out, 1)}
}
