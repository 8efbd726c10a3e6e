package planner

import (
	"cmp"
	"slices"
)

// pursuitLastsMinMs is longer than any request may take, so that no large answer on a slow line is cut short.
const pursuitLastsMinMs = 45_000

// A Pursuit is the fetching of one peer's chain. While it gains there is no other, so that no block comes twice. If it
// does not, its lead may be dripping, or honest and on a narrow line. So the next claim is pursued beside it, and
// it is cut short only later.
type Pursuit struct {
	Lead Claim
	// Final says that it is the finalized chain that is fetched, from whoever has it. There is then no lead.
	Final bool
	// Restart says to take a checkpoint above AboveHeight, and not to fetch blocks.
	Restart     bool
	AboveHeight uint64

	beganMs  uint64
	patience patience
	// displaced says that it was cut short for a final pursuit, or was one and was still gaining. That is nobody's failure.
	displaced bool
	// owed says that it directly follows a final pursuit, and so does not make way for the next.
	owed bool
}

// pursue cuts fruitless pursuits short, and begins one if a peer claims to be ahead and none is gaining.
func (p *Planner) pursue(v View) {
	ahead := p.pick(func(c *Claim) bool {
		leads := slices.ContainsFunc(p.pursuits, func(own *Pursuit) bool { return !own.Final && own.Lead.Peer == c.Peer })
		return !leads && p.able(c) && !c.pursued && p.isAhead(v, c.Status)
	})
	for _, own := range p.pursuits {
		if p.isInTheWay(v, own, ahead) {
			p.actions.CutShort = append(p.actions.CutShort, own)
		}
	}
	gained := v.Verified + p.freshBytes/freshBytesPerBlock
	// A final pursuit asks everybody already.
	final := slices.ContainsFunc(p.pursuits, func(own *Pursuit) bool { return own.Final })
	if len(p.pursuits) > 0 && (!p.gaining.lapsed(p.NowMs, gained) || len(p.actions.CutShort) > 0 || final) {
		return
	}
	if next := p.next(v, ahead); next != nil {
		next.beganMs, next.patience = p.NowMs, newPatience(p.NowMs, p.config.SlotMs, v.Verified)
		p.pursuits, p.actions.Pursue, p.gaining = append(p.pursuits, next), next, newPatience(p.NowMs, p.config.SlotMs, gained)
	}
}

// isInTheWay reports whether a pursuit should end, for the sake of the finalized chain or of some claims that wait.
func (p *Planner) isInTheWay(v View, own *Pursuit, waiting []*Claim) bool {
	lapsed := own.patience.lapsed(p.NowMs, v.Verified)
	hadItsChance := v.Gap.Far && !own.owed && p.NowMs >= own.beganMs+TimeoutSlots*p.config.SlotMs
	own.displaced = own.displaced || !own.Final && hadItsChance && p.wantsFinal(v)
	ends := own.displaced || lapsed && slices.ContainsFunc(waiting, func(c *Claim) bool {
		outranks := !own.Final && isChosen(c) && !isChosen(&own.Lead)
		return p.NowMs > own.beganMs+pursuitLastsMinMs || outranks
	})
	own.displaced = own.displaced || own.Final && ends && !p.stranded(v)
	return ends
}

// next returns the pursuit to begin, or nil.
func (p *Planner) next(v View, ahead []*Claim) *Pursuit {
	final, owed := p.wantsFinal(v), p.finalJustEnded
	if p.finalJustEnded = false; final {
		// Peers that have pruned the gap have no part in a final pursuit. If they had no turn between two,
		// whoever had kept those blocks could dole them out, and so keep the node from a checkpoint.
		ahead = slices.DeleteFunc(ahead, func(c *Claim) bool { return !owed || c.Status.OldestHeight <= v.Finalized.Header.Height+1 })
	}
	next := p.nextTurn(v, ahead)
	switch {
	case next != nil:
		next.owed = owed
	case final:
		next, p.finalPursuedFrom = &Pursuit{Final: true}, v.Finalized.Header.Height+1
	}
	return next
}

// nextTurn returns the pursuit of the claim whose turn it is, or nil if none can be pursued.
func (p *Planner) nextTurn(v View, ahead []*Claim) *Pursuit {
	slices.SortStableFunc(ahead, func(a, b *Claim) int { return cmp.Compare(p.turn(a), p.turn(b)) })
	// One pursuit of a checkpoint asks all who have one.
	mayRestart := !v.Conflict && !slices.ContainsFunc(p.pursuits, func(own *Pursuit) bool { return own.Restart })
	// The first that will do, and not the best: it costs a liar nothing to claim the best.
	for _, lead := range ahead {
		next := &Pursuit{Lead: *lead, Restart: true}
		switch {
		case v.TrustedHeight > 0, v.Retired:
			next.AboveHeight = v.Finalized.Header.Height
		case lead.Status.FinalizedHeight > v.TopHeight+checkpointGap:
			next.AboveHeight = v.TopHeight + checkpointGap
		case lead.Status.OldestHeight <= v.Finalized.Header.Height+1:
			next.Restart = false
		case p.stranded(v):
			next.AboveHeight = v.Finalized.Header.Height
		default:
			continue // It says that it has pruned what we need, but others may yet bring that.
		}
		if !next.Restart || mayRestart {
			return next
		}
	}
	return nil
}

// turn orders the claims to be pursued: chosen peers first, and then whoever has least lately led a pursuit.
// Rests alone would not do, since a liar can end each pursuit well by dripping one true block.
func (p *Planner) turn(c *Claim) uint64 {
	endedMs, _ := p.led.Peek(c.origin)
	if !isChosen(c) {
		return p.NowMs + 1 + endedMs
	}
	return endedMs
}

// Pursued ends a pursuit, and reports whether it was the last. A failure is held against its culprit, who need not be the lead:
// or an attacker, by answering in an honest peer's place, could have that peer rested and dismissed. culprit is nil for a success.
func (p *Planner) Pursued(ended *Pursuit, culprit *Claim, restarted bool) (last bool) {
	p.pursuits = slices.DeleteFunc(p.pursuits, func(own *Pursuit) bool { return own == ended })
	if ended.Final {
		p.finalJustEnded = true
	} else if !ended.displaced {
		p.endTurn(ended.Lead, culprit)
	}
	if restarted { // That counts as a start, for rule 12, "Starting", so every status is dealt with again.
		p.survey, p.actions.Disconnected = nil, true
		for _, c := range p.claims {
			c.read, c.pursued, c.due = false, false, true
		}
		for _, own := range p.pursuits {
			own.displaced = true
		}
	}
	return len(p.pursuits) == 0
}

func (p *Planner) endTurn(lead Claim, culprit *Claim) {
	p.led.Add(lead.origin, p.NowMs)
	entry := p.entry(lead.Peer)
	entry.pursued, entry.due = true, true // It is asked again, since its chain has grown meanwhile.
	switch {
	case culprit == nil:
		p.rests.Remove(lead.origin)
	case culprit.Peer == lead.Peer:
		p.penalize(lead)
	default:
		p.penalize(*culprit)
	}
}
