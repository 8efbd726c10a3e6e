package modelcheck

func (c *Case) isAmnesiac(voter int) bool { return c.LostDisk && voter == 0 }

// forgetOrResume is rule 12 ("Starting"). It reports whether the amnesiac is barred from voting.
func (c *Case) forgetOrResume(w *world, visit visitor) (barred bool) {
	switch w.amnesiac.recovery {
	case intact:
		next := *w
		next.voters[0], next.amnesiac.recovery, next.amnesiac.hereFloor = voter{}, recovering, c.hereFloor(w)
		visit(step{"loses its disk", genesis, true}, next)
	case recovering:
		c.resumptions(w, visit)
	}
	return w.amnesiac.recovery == recovering
}

// hereFloor is the lowest position at which a here certificate can form from now on. Positions only
// rise, so it takes a quorum that has not passed that position yet.
func (c *Case) hereFloor(w *world) (floor int8) {
	for ; floor < c.positions(); floor++ {
		notPast := int8(1) // The amnesiac, who starts again from nothing.
		for _, v := range w.voters[1:c.voters()] {
			if v.position <= floor {
				notPast++
			}
		}
		if c.certifies(notPast) {
			break
		}
	}
	// The rules assume that a notarization which the amnesiac acted on is not hidden from a whole quorum.
	for b := block(0); b.position() < c.positions() && c.Weakening != NotarizationStaysHidden; b++ {
		if w.amnesiac.finalized.has(b) {
			floor = max(floor, b.position()+1)
		}
	}
	return floor
}

func (c *Case) resumptions(w *world, visit visitor) {
	resume := func(s step, position, finalizeFrom int8) {
		if c.Weakening == FinalizeARoundEarly {
			finalizeFrom--
		}
		next := *w
		next.voters[0].position = position
		next.amnesiac = amnesiac{recovery: recovered, notarized: w.amnesiac.notarized, finalized: w.amnesiac.finalized, finalizeFrom: finalizeFrom}
		visit(s, next)
	}
	if c.Weakening == NoRestartRule {
		resume(step{"resumes at once", genesis, true}, 0, 0)
		return
	}
	for b := block(0); b.position() < c.positions(); b++ {
		if c.certifies(w.openers[b].notarizes) && (w.amnesiac.fresh.has(b) || c.Weakening == StaleCertificate) {
			resume(step{"resumes on the notarization of", b, true}, b.position()+1, b.position()+2)
		}
	}
	for round := w.amnesiac.hereFloor; round < c.positions() && c.Weakening != NoHereVotes; round++ {
		if c.left(w, round-1) {
			resume(step{"resumes on a here certificate", genesis, true}, round, round+2)
		}
	}
}
