package check

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

// clockToleranceMs is how wrong a clock may be before its stake counts as down.
const clockToleranceMs = 2000

type interval struct{ fromMs, untilMs int64 }

// conduct is what a fault leaves of a validator.
type conduct int

const (
	sound    conduct = iota // Honest, up and in time. Liveness may count on it.
	doubtful                // It may vote or not. Neither liveness nor its absence may count on it.
	silent                  // It cannot vote for a new payload.
)

func (r *run) conductUnder(f record.Fault) conduct {
	switch f.Action {
	case "kill", "pause", "power_loss", "wipe", "restore", "corrupt":
		return silent
	case "restart", "disk_full", "equivocate", "invalid_payload", "flood", "postpone":
		return doubtful
	case "loss":
		if f.Share >= 0.5 { // At which TCP all but stops.
			return doubtful
		}
	}
	return sound
}

func (r *run) active(f record.Fault, atMs int64) bool {
	return f.FromMs != 0 && f.FromMs <= atMs && (f.UntilMs == 0 || atMs < f.UntilMs)
}

// quorumAt reports whether 2/3 of a set's stake was surely honest, up and connected, and whether it possibly was voting.
func (r *run) quorumAt(set era, atMs int64) (surely, possibly bool) {
	conducts, skewsMs := make([]conduct, len(r.Setup.Nodes)), make([]int64, len(r.Setup.Nodes))
	// Nodes are connected if they are on the same side of every cut. A one-way cut still lets some votes meet.
	// A cut between engines stops no vote, but until the handoff is final it may keep the terminal block from a voter.
	sureSides, possibleSides := make([]string, len(conducts)), make([]string, len(conducts))
	for i, f := range r.Faults {
		if !r.active(f, atMs) {
			continue
		}
		for _, node := range f.Targets {
			conducts[node] = max(conducts[node], r.conductUnder(f))
			if f.Action == "clock_skew" {
				skewsMs[node] += f.ByMs
			}
			if f.Action == "partition" && (f.Part != "engine" || f.FromMs < r.firstFinalPayloadAfter(0)) {
				sureSides[node] += fmt.Sprint(i, " ")
			}
			if f.Action == "partition" && f.Part != "engine" && !f.OneWay {
				possibleSides[node] += fmt.Sprint(i, " ")
			}
		}
	}
	total := set.others
	sure, possible := map[string]uint64{}, map[string]uint64{}
	for i, stake := range set.stakes {
		if total += stake; conducts[i] == sound && max(skewsMs[i], -skewsMs[i]) <= clockToleranceMs {
			sure[sureSides[i]] += stake
		}
		if conducts[i] != silent {
			possible[possibleSides[i]] += stake
		}
	}
	anyQuorum := func(sides map[string]uint64) (found bool) {
		for _, stake := range sides {
			found = found || 3*stake >= 2*total
		}
		return found
	}
	return anyQuorum(sure), anyQuorum(possible)
}

// spansWhere returns the longest spans of the run throughout which something holds, that can change
// only with a fault or an era.
func (r *run) spansWhere(eras []era, holds func(atMs int64) bool) (spans []interval) {
	edges := []int64{r.Setup.StartMs, r.endMs}
	for _, f := range r.Faults {
		edges = append(edges, f.FromMs, f.UntilMs)
	}
	for _, e := range eras {
		edges = append(edges, e.openedMs)
	}
	for i, edge := range edges {
		edges[i] = min(max(edge, r.Setup.StartMs), r.endMs)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, fromMs := range edges[:len(edges)-1] {
		switch last := len(spans) - 1; {
		case !holds(fromMs):
		case last >= 0 && spans[last].untilMs == fromMs:
			spans[last].untilMs = edges[i+1]
		default:
			spans = append(spans, interval{fromMs, edges[i+1]})
		}
	}
	return spans
}

// withQuorum returns the spans in which the set that was voting surely had a quorum.
func (r *run) withQuorum(eras []era) []interval {
	return r.spansWhere(eras, func(atMs int64) bool {
		voting := eras[0]
		for _, e := range eras {
			if e.openedMs <= atMs {
				voting = e
			}
		}
		surely, _ := r.quorumAt(voting, atMs)
		return surely
	})
}

// withoutQuorum returns the spans in which one set surely had none.
func (r *run) withoutQuorum(set era) []interval {
	return r.spansWhere(nil, func(atMs int64) bool {
		_, possibly := r.quorumAt(set, atMs)
		return !possibly
	})
}
