package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// Backlog is what a load block left waiting when its arrivals ended.
type Backlog struct {
	// Count is its transfers that only a later block included.
	Count int `json:"count"`
	// ClearedMs is from then until every upgraded node had called the last of those blocks final, or
	// until the end of the run. It goes by the nodes' word because parked merchants ask slowly.
	ClearedMs int64 `json:"cleared_ms"`
}

func (r *run) countBacklog(t *record.Transfer) {
	if outcome := t.Outcome(); outcome != nil && outcome.Block.TimeMs > r.Loads[t.Load].UntilMs {
		r.counted.Loads[t.Load].Backlog.Count++
		r.backlogHeights[t.Load] = max(r.backlogHeights[t.Load], outcome.Block.Height)
	}
}

func (r *run) measureBacklogs(f *Figures) {
	for i, height := range r.backlogHeights {
		if height > 0 {
			f.Loads[i].Backlog.ClearedMs = r.finalEverywhereMs(height) - r.Loads[i].UntilMs
		}
	}
}

func (r *run) finalEverywhereMs(height uint64) (atMs int64) {
	for _, node := range r.Nodes {
		if r.Setup.Nodes[node.Index].Legacy {
			continue
		}
		first := slices.IndexFunc(node.Statuses, func(s record.Status) bool { return s.Finalized.Height >= height })
		if first < 0 {
			return r.endMs
		}
		atMs = max(atMs, node.Statuses[first].FromMs)
	}
	return atMs
}
