package modelcheck

import (
	"fmt"
	"slices"
	"strings"
)

// Result is what a search found.
type Result struct {
	Case   Case
	Flaw   Flaw
	States int
	// Trace is a shortest way to the flaw.
	Trace []string
	// Complete is true if some behaviour reached the model's last round.
	Complete bool
}

// AsExpected reports whether the search found the case's flaw, or went all the way and found none.
func (r Result) AsExpected() bool { return r.Flaw == r.Case.Want && (r.Flaw != None || r.Complete) }

func (r Result) String() string {
	if r.Flaw == None {
		return fmt.Sprintf("%s: holds in all %d states", r.Case, r.States)
	}
	return fmt.Sprintf("%s: %s\n        %s", r.Case, r.Flaw, strings.Join(r.Trace, ", "))
}

// Search explores a case until it finds a flaw or has seen every reachable world.
func Search(c Case) Result {
	if c.TwoCores {
		return c.searchTwoCores()
	}
	result := explore(model[world]{
		successors: func(w *world, visit func(step, world)) {
			c.successors(w, func(s step, next world) { c.normalize(&next); visit(s, next) })
		},
		flawIn: c.flawIn, complete: c.complete,
	})
	result.Case = c
	return result
}

// A model begins in the zero W.
type model[W comparable] struct {
	successors func(*W, func(step, W))
	flawIn     func(*W) Flaw
	complete   func(*W) bool
}

// explore goes breadth first.
func explore[W comparable](m model[W]) (result Result) {
	worlds, causes := make([]W, 1), []int32{0}
	seen := map[W]struct{}{worlds[0]: {}}
	for i := 0; i < len(worlds); i++ {
		w := worlds[i]
		if result.Flaw = m.flawIn(&w); result.Flaw != None {
			for ; i > 0; i = int(causes[i]) {
				result.Trace = append(result.Trace, m.stepBetween(worlds[causes[i]], worlds[i]).String())
			}
			slices.Reverse(result.Trace)
			break
		}
		result.Complete = result.Complete || m.complete(&w)
		m.successors(&w, func(_ step, next W) {
			if _, known := seen[next]; !known {
				seen[next] = struct{}{}
				worlds, causes = append(worlds, next), append(causes, int32(i))
			}
		})
	}
	result.States = len(worlds)
	return result
}

// normalize sorts the voters that have no special part to play.
func (c *Case) normalize(w *world) {
	if c.Imports > 0 {
		c.forgetWhatNoImportNeeds(w)
	}
	switch {
	case c.NextEraRounds > 0:
		w.sortVoters(1, c.voters()-1)
	case c.LostDisk:
		w.sortVoters(1, c.voters())
	default:
		w.sortVoters(0, c.voters())
	}
}

// stepBetween finds a step again, which is cheaper than storing one with every world.
func (m model[W]) stepBetween(from, to W) (found step) {
	m.successors(&from, func(s step, next W) {
		if next == to {
			found = s
		}
	})
	return found
}
