package modelcheck

func (c *Case) isAmnesiac(voter int) bool { return c.LostDisk && voter == 0 }

// forgetOrResume is rule 12 ("Starting"). It reports whether the amnesiac is barred from voting.
func (c *Case) forgetOrResume(w *world, visit visitor) (barred bool) {
	switch a := w.amnesiac; {
	case a.recovery == recovering:
		c.resumptions(w, visit)
	case a.imports < c.Imports:
		next := *w
		if a.imports == 0 {
			next.amnesiac.exported = w.voters[0].position
		}
		next.voters[0], next.amnesiac.recovery, next.amnesiac.hereFloor = voter{}, recovering, c.hereFloor(w)
		next.amnesiac.imports, next.amnesiac.finalizeFrom = a.imports+1, 0
		visit(step{"is imported", genesis, true}, next)
	case a.recovery == intact:
		next := *w
		next.voters[0], next.amnesiac.recovery, next.amnesiac.hereFloor = voter{}, recovering, c.hereFloor(w)
		visit(step{"loses its disk", genesis, true}, next)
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
	// Those for imports do not.
	for b := block(0); b.position() < c.positions() && c.Weakening != NotarizationStaysHidden && c.Imports == 0; b++ {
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
		a := &next.amnesiac
		if c.Imports > 0 {
			position, finalizeFrom = max(position, a.exported), max(finalizeFrom, c.importerFinalizesFrom(w))
		}
		next.voters[0].position = position
		a.recovery, a.fresh, a.hereFloor, a.finalizeFrom = recovered, 0, 0, finalizeFrom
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
			resume(step{"resumes on a here certificate", genesis, true}, c.notarizesFrom(w, round), round+2)
		}
	}
}

func (c *Case) importerFinalizesFrom(w *world) int8 {
	if c.Weakening == ImporterFinalizesEarly {
		return w.amnesiac.exported + 1
	}
	return w.amnesiac.exported + 2
}

// notarizesFrom is the stalled round, unless an earlier importer may have finalized in that.
func (c *Case) notarizesFrom(w *world, stalled int8) int8 {
	if c.Imports == 0 || c.Weakening == ExportIsWhole || stalled < w.amnesiac.exported+2 && c.Weakening != ImporterAlwaysSitsOut {
		return stalled
	}
	return stalled + 1
}

// forgetWhatNoImportNeeds keeps the search small. No slashable vote or deadlock depends on a block's parent, and the
// export has been read for the last time once its last importer has resumed.
func (c *Case) forgetWhatNoImportNeeds(w *world) {
	for b := range w.openers {
		w.openers[b].parent = genesis
	}
	if a := &w.amnesiac; a.imports == c.Imports && a.recovery == recovered {
		a.exported = 0
	}
}
