package check

import (
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// worstCatchUpMs is the longest that an upgraded node took to serve the head after a fault on it had
// ended, counting only the time in which there was a quorum. A fault that another overlaps, or follows
// before the node is back, leaves the counting to that other.
func (r *run) worstCatchUpMs() (worst int64) {
	quorum := r.withQuorum(r.eras())
	for _, node := range r.Nodes {
		faults := slices.DeleteFunc(slices.Clone(r.Faults), func(f record.Fault) bool {
			return f.UntilMs == 0 || fromOutside(f) || !slices.Contains(f.Targets, node.Index)
		})
		for _, f := range faults {
			backMs, legacy := r.firstHeadAfter(node, f.UntilMs)
			superseded := func(other record.Fault) bool { return other.UntilMs > f.UntilMs && other.FromMs < backMs }
			if legacy || slices.ContainsFunc(faults, superseded) {
				continue
			}
			var tookMs int64
			for _, span := range quorum {
				tookMs += max(0, min(span.untilMs, backMs)-max(span.fromMs, f.UntilMs))
			}
			worst = max(worst, tookMs)
		}
	}
	return worst
}

// firstHeadAfter returns when a node first served the head from a time on, or the run's end if it never did.
func (r *run) firstHeadAfter(node record.Node, fromMs int64) (atMs int64, legacy bool) {
	for _, s := range node.Statuses {
		if s.LastAskedMs >= fromMs && s.Head.Hash != "" {
			return max(s.FromMs, fromMs), s.Legacy
		}
	}
	return r.endMs, lastView(node).Legacy
}
