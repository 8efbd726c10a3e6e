package check

import (
	"fmt"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/lab/record"
)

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
	case "kill", "pause", "power_loss", "wipe", "restore":
		return silent
	case "disk_full", "equivocate", "invalid_payload", "flood":
		return doubtful
	case "clock_skew":
		if max(f.ByMs, -f.ByMs) >= r.Setup.SlotMs {
			return doubtful
		}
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

// quorumAt reports whether 2/3 of stake was surely honest, up and connected, and whether it possibly was voting.
func (r *run) quorumAt(atMs int64) (surely, possibly bool) {
	conducts := make([]conduct, len(r.Setup.Nodes))
	// Nodes are connected if they are on the same side of every cut. A one-way cut still lets some votes meet.
	// A cut between engines stops no vote, but until the handoff is final it may keep the terminal block from a voter.
	sureSides, possibleSides := make([]string, len(conducts)), make([]string, len(conducts))
	for i, f := range r.Faults {
		if !r.active(f, atMs) {
			continue
		}
		for _, node := range f.Targets {
			conducts[node] = max(conducts[node], r.conductUnder(f))
			if f.Action == "partition" && (f.Part != "engine" || f.FromMs < r.firstFinalPayloadAfter(0)) {
				sureSides[node] += fmt.Sprint(i, " ")
			}
			if f.Action == "partition" && f.Part != "engine" && !f.OneWay {
				possibleSides[node] += fmt.Sprint(i, " ")
			}
		}
	}
	var all weight
	sure, possible := map[string]weight{}, map[string]weight{}
	for i, node := range r.Setup.Nodes {
		own := weight{honest: node.Stake}
		if r.cheatedBy(i, atMs) {
			own = weight{slashable: node.Stake}
		}
		if all = all.plus(own); conducts[i] == sound {
			sure[sureSides[i]] = sure[sureSides[i]].plus(own)
		}
		if conducts[i] != silent {
			possible[possibleSides[i]] = possible[possibleSides[i]].plus(own)
		}
	}
	// A side is worst off if just its own cheats have been slashed out of the set, and best if just the others have.
	for _, side := range sure {
		surely = surely || 3*side.honest >= 2*(all.honest+all.slashable-side.slashable)
	}
	for _, side := range possible {
		possibly = possibly || 3*(side.honest+side.slashable) >= 2*(all.honest+side.slashable)
	}
	return surely, possibly
}

// weight is stake, by whether it has signed both ways, and so may have left the set.
type weight struct{ honest, slashable uint64 }

func (w weight) plus(other weight) weight {
	return weight{w.honest + other.honest, w.slashable + other.slashable}
}

func (r *run) cheatedBy(node int, atMs int64) bool {
	return slices.ContainsFunc(r.Faults, func(f record.Fault) bool {
		return f.Action == "equivocate" && f.FromMs != 0 && f.FromMs <= atMs && slices.Contains(f.Targets, node)
	})
}

// quorumSpans returns the longest spans of the run in which there surely was a quorum, and surely was none.
func (r *run) quorumSpans() (with, without []interval) {
	edges := []int64{r.Setup.StartMs, r.endMs}
	for _, f := range r.Faults {
		edges = append(edges, min(max(f.FromMs, r.Setup.StartMs), r.endMs), min(max(f.UntilMs, r.Setup.StartMs), r.endMs))
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	extend := func(spans []interval, next interval) []interval {
		if last := len(spans) - 1; last >= 0 && spans[last].untilMs == next.fromMs {
			spans[last].untilMs = next.untilMs
			return spans
		}
		return append(spans, next)
	}
	for i := range edges[1:] {
		span := interval{edges[i], edges[i+1]}
		if surely, possibly := r.quorumAt(span.fromMs); surely {
			with = extend(with, span)
		} else if !possibly {
			without = extend(without, span)
		}
	}
	return with, without
}
