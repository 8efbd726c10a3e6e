package modelcheck

import "fmt"

// step says how one world led to the next.
type step struct {
	verb     string
	block    block
	amnesiac bool
}

func (s step) String() string {
	text := s.verb
	if s.block != genesis {
		text = fmt.Sprint(s.verb, " ", s.block)
	}
	if s.amnesiac {
		return "V0 " + text
	}
	return text
}

type visitor func(step, world)

func (c *Case) positions() int8 { return c.Rounds + c.NextEraRounds }

// voters counts the honest validators that are up. A set change swaps the first for an extra last one.
func (c *Case) voters() int {
	if c.NextEraRounds > 0 {
		return c.Validators - c.Dishonest - c.Down + 1
	}
	return c.Validators - c.Dishonest - c.Down
}

func (c *Case) inSet(voter int, position int8) bool {
	if position < c.Rounds {
		return c.NextEraRounds == 0 || voter != c.voters()-1
	}
	return voter != 0
}

// quorum is rule 1 ("Votes").
func (c *Case) quorum() int {
	switch c.Weakening {
	case QuorumOneShort:
		return (2*c.Validators+2)/3 - 1
	case QuorumAboveTwoThirds:
		return 2*c.Validators/3 + 1
	}
	return (2*c.Validators + 2) / 3
}

func (c *Case) certifies(honestVotes int8) bool { return int(honestVotes)+c.Dishonest >= c.quorum() }

func (c *Case) count(votes *int8) {
	if !c.certifies(*votes) {
		*votes++
	}
}

// left reports whether some certificate lets validators leave a position.
func (c *Case) left(w *world, position int8) bool {
	if position < 0 {
		return true
	}
	rivals := rivalsAt(position)
	return c.certifies(w.openers[rivals[0]].notarizes) || c.certifies(w.openers[rivals[1]].notarizes)
}

// mayOpen is rule 2 ("Blocks"): whether a child of parent can carry a certificate that opens the position.
func (c *Case) mayOpen(w *world, parent block, position int8) bool {
	switch {
	case parent == genesis:
		return position == 0
	case !w.openers[parent].exists:
		return false
	case position == c.Rounds:
		return c.closesEra(w, parent)
	case c.Weakening == CertificateOfAnotherChain:
		return parent.position() == position-1 && c.left(w, position-1)
	}
	return parent.position() == position-1 && c.certifies(w.openers[parent].notarizes)
}

// closesEra is rule 9 ("Eras"): whether a chain holds a finalized block at or past its boundary.
func (c *Case) closesEra(w *world, tip block) bool {
	for b := tip; b != genesis; b = w.openers[b].parent {
		o := w.openers[b]
		if o.boundary != 0 && (c.certifies(o.finalizes) || c.Weakening == EraEndsOnNotarization && c.certifies(o.notarizes)) {
			return true
		}
	}
	return false
}

// successors visits every world that one act of one validator leads to.
func (c *Case) successors(w *world, visit visitor) {
	for i := range c.voters() {
		if c.isAmnesiac(i) && c.forgetOrResume(w, visit) {
			continue
		}
		for b := block(2 * w.voters[i].position); b.position() < c.positions(); b++ {
			if !c.inSet(i, b.position()) {
				continue
			}
			if w.openers[b].exists {
				c.notarize(*w, i, b, visit)
				c.finalize(*w, i, b, visit)
				continue
			}
			// An opener matters only once somebody votes for it, so it is made in the same step.
			c.propose(w, b, func(proposed world) { c.notarize(proposed, i, b, visit) })
		}
	}
}

// propose visits each way in which b can come to exist.
func (c *Case) propose(w *world, b block, visit func(world)) {
	if b&1 == 1 && !w.openers[b.rival()].exists {
		return // The rivals are interchangeable.
	}
	for parent := genesis; parent.position() < b.position(); parent++ {
		if !c.mayOpen(w, parent, b.position()) {
			continue
		}
		boundaries := []int8{0}
		switch rival := w.openers[b.rival()]; {
		case c.NextEraRounds == 0:
		case parent != genesis && w.openers[parent].boundary != 0:
			boundaries = []int8{w.openers[parent].boundary}
		case rival.exists && rival.parent == parent && rival.boundary != 0:
			boundaries = []int8{0, int8(b) + 1, rival.boundary} // The rivals may part after a shared boundary.
		default:
			boundaries = []int8{0, int8(b) + 1}
		}
		for _, boundary := range boundaries {
			next := *w
			next.openers[b] = opener{exists: true, parent: parent, boundary: boundary}
			if next.amnesiac.recovery == recovering {
				next.amnesiac.fresh = next.amnesiac.fresh.with(b)
			}
			visit(next)
		}
	}
}

// notarize is rule 6 ("Notarizing"). Heads move freely here, so a validator may notarize both rivals.
func (c *Case) notarize(w world, i int, b block, visit visitor) {
	v := w.voters[i].at(b.position())
	if v.notarized.has(b) {
		return
	}
	w.voters[i] = voter{position: v.position, notarized: v.notarized.with(b)}
	c.sign(i, b, &w.openers[b].notarizes, &w.amnesiac.notarized)
	visit(step{"notarizes", b, c.isAmnesiac(i)}, w)
}

// finalize is rule 7 ("Finalizing"). It moves the validator on, which is what stops it notarizing the rival.
func (c *Case) finalize(w world, i int, b block, visit visitor) {
	v := w.voters[i].at(b.position())
	switch {
	case !c.certifies(w.openers[b].notarizes) && c.Weakening != FinalizeWithoutNotarization:
		return
	case v.notarized.has(b.rival()) && c.Weakening != FinalizeAfterMixedVotes:
		return
	case c.isAmnesiac(i) && b.position() < w.amnesiac.finalizeFrom:
		return
	case c.Watch == OwnVotes && !c.isAmnesiac(i):
		return // Others' finalize votes cannot make the amnesiac slashable, and multiply the states.
	}
	w.voters[i] = voter{position: b.position() + 1}
	if c.Weakening == NotarizeAfterFinalize {
		if v.notarized.has(b.rival()) || v.notarized == 0 {
			return
		}
		// Staying put would let it finalize twice, so it takes its forbidden vote at once.
		if w.openers[b.rival()].exists {
			c.count(&w.openers[b.rival()].notarizes)
		}
	}
	c.sign(i, b, &w.openers[b].finalizes, &w.amnesiac.finalized)
	visit(step{"finalizes", b, c.isAmnesiac(i)}, w)
}

// sign counts a vote, unless it is one that the amnesiac has forgotten casting.
func (c *Case) sign(i int, b block, votes *int8, signedByAmnesiac *blockSet) {
	if !c.isAmnesiac(i) || !signedByAmnesiac.has(b) {
		c.count(votes)
	}
	if c.isAmnesiac(i) {
		*signedByAmnesiac = signedByAmnesiac.with(b)
	}
}
