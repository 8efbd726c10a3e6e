package modelcheck

// Flaw is a kind of world that the rules must never reach.
type Flaw string

// The flaws.
const (
	None      Flaw = ""
	Conflict  Flaw = "two final blocks on different chains"
	TwoSets   Flaw = "two different next validator sets"
	Slashable Flaw = "an honest validator is slashable"
	Deadlock  Flaw = "a round that can never end"
)

func (c *Case) flawIn(w *world) Flaw {
	for b := block(0); b.position() < c.positions(); b++ {
		if c.Watch == OwnVotes && w.amnesiac.finalized.has(b) && (w.amnesiac.notarized | w.amnesiac.finalized).has(b.rival()) {
			return Slashable
		}
		for later := b + 1; later.position() < c.positions() && c.certifies(w.openers[b].finalizes); later++ {
			if c.certifies(w.openers[later].finalizes) && !c.compatible(w, b, later) {
				return Conflict
			}
		}
	}
	if c.NextEraRounds > 0 {
		first := rivalsAt(c.Rounds)
		if a, b := w.openers[first[0]], w.openers[first[1]]; a.exists && b.exists && a.boundary != b.boundary {
			return TwoSets
		}
	} else if c.Watch != FinalityAlone && c.stuck(w) {
		return Deadlock
	}
	return None
}

// compatible reports whether the finalizations of two blocks can both stand.
func (c *Case) compatible(w *world, earlier, later block) bool {
	if boundary := w.openers[earlier].boundary; boundary != 0 && earlier.position() < c.Rounds && c.Weakening != FinalPastTheBoundary {
		return w.openers[later].boundary == boundary // A closing finalization makes only the boundary final.
	}
	return w.extends(later, earlier)
}

// stuck reports whether the open round could not end even if every message arrived, and the dishonest kept silent.
func (c *Case) stuck(w *world) bool {
	open := int8(0)
	for open < c.positions() && c.left(w, open) {
		open++
	}
	able := 0
	for i, v := range w.voters[:c.voters()] {
		locked := c.isAmnesiac(i) && w.amnesiac.recovery == recovering && c.Weakening == NoHereVotes
		if v.position <= open && !locked {
			able++
		}
	}
	return open < c.positions() && able < c.quorum()
}

// complete reports whether a world has got as far as the model goes. A search that meets none has tested nothing.
func (c *Case) complete(w *world) bool {
	last := rivalsAt(c.positions() - 1)[0]
	if c.LostDisk {
		return w.amnesiac.recovery == recovered && w.amnesiac.notarized.has(last)
	}
	return c.certifies(w.openers[last].finalizes)
}
