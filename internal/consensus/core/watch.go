package core

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// chargesMax bounds the evidence that waits for a block.
const chargesMax = 64

// watch looks for slashable votes, and keeps evidence until it has been finalized.
type watch struct {
	position beacon.Position
	// ballots holds, for the positions within a round of the node's (rule 15), each member's votes.
	ballots map[beacon.Position][]ballot
	charges []charge
	charged map[bls.PublicKey]bool // The offenders of all charges.
}

// ballot is enough of one validator's votes at one position to catch any conflict among them all:
// of notarizes for two different blocks, at least one differs from whatever it finalizes.
type ballot struct {
	finalize  *beacon.Vote
	notarizes [2]*beacon.Vote
}

type charge struct {
	evidence  *beacon.Evidence
	offenders []bls.PublicKey
	sets      []beacon.Set // That of the votes, for when the registry has forgotten it.
}

// at returns the evidence as a child of parent must carry it, or nil if it would do nothing there.
func (ch *charge) at(parent *node) *beacon.Evidence {
	evidence := *ch.evidence
	if !admissible(&evidence, parent.header.Position.Era) {
		evidence.Sets = ch.sets
	}
	if !parent.state.Slashable(ch.offenders) || !parent.state.Admits(&evidence) {
		return nil
	}
	return &evidence
}

// lives reports whether a descendant of the finalized block may yet carry the evidence. Votes of the next
// era can count newcomers, whom the registry admits only once that era is open.
func (ch *charge) lives(root *node) bool {
	early := ch.sets != nil && ch.evidence.Era() > root.header.Position.Era
	return early && root.state.Slashable(ch.offenders) || ch.at(root) != nil
}

func newWatch() watch {
	return watch{ballots: make(map[beacon.Position][]ballot), charged: make(map[bls.PublicKey]bool)}
}

func (w *watch) covers(p beacon.Position) bool {
	return p == w.position || p == w.position.NextRound() || p.NextRound() == w.position
}

func (w *watch) moveTo(position beacon.Position) {
	w.position = position
	maps.DeleteFunc(w.ballots, func(p beacon.Position, _ []ballot) bool { return !w.covers(p) })
}

// cast records a vote, and returns an earlier one that conflicts with it, if any.
func (b *ballot) cast(vote *beacon.Vote) *beacon.Vote {
	for _, earlier := range [...]*beacon.Vote{b.finalize, b.notarizes[0], b.notarizes[1]} {
		if earlier != nil && earlier.Statement.Conflicts(vote.Statement) {
			return earlier
		}
	}
	switch {
	case vote.Statement.Kind == beacon.Finalize:
		b.finalize = vote
	case b.notarizes[0] == nil || b.notarizes[0].Statement.Block == vote.Statement.Block:
		b.notarizes[0] = vote
	default:
		b.notarizes[1] = vote
	}
	return nil
}

func (c *Core) noteVote(vote *beacon.Vote, committee *beacon.Committee) {
	w, position := &c.watch, vote.Statement.Position
	if !w.covers(position) {
		return
	}
	ballots := w.ballots[position]
	if ballots == nil {
		ballots = make([]ballot, committee.Size())
		w.ballots[position] = ballots
	}
	var tried []*beacon.Vote
	for i := range vote.Signers.All() {
		if earlier := ballots[i].cast(vote); earlier != nil && !w.charged[committee.Members[i].Key] && !slices.Contains(tried, earlier) {
			tried = append(tried, earlier)
			c.accuse(&beacon.Evidence{Votes: []beacon.Vote{*earlier, *vote}}, committee)
		}
	}
}

func (c *Core) accuse(evidence *beacon.Evidence, committee *beacon.Committee) {
	if c.charge(evidence, committee) {
		c.emit(Accuse{Evidence: evidence})
	}
}

func (e VerifiedEvidence) applyTo(c *Core) error {
	c.out.Relay = c.charge(e.evidence, e.committee)
	return nil
}

// charge keeps evidence if it would cost stake that no other evidence does. That also bounds how
// much of it any offender can make the network relay.
func (c *Core) charge(evidence *beacon.Evidence, committee *beacon.Committee) (kept bool) {
	w := &c.watch
	offenders := slices.DeleteFunc(evidence.Offenders(committee), func(key bls.PublicKey) bool { return w.charged[key] })
	ch := charge{evidence: evidence, offenders: offenders}
	if committee != nil {
		ch.sets = []beacon.Set{committee.Set}
	}
	if len(w.charges) == chargesMax || !ch.lives(c.tree.root) {
		return false
	}
	for _, key := range offenders {
		w.charged[key] = true
	}
	w.charges = append(w.charges, ch)
	return true
}

// dropSpentEvidence forgets charges that the finalized chain has acted on, or no longer can.
func (c *Core) dropSpentEvidence() {
	w := &c.watch
	w.charges = slices.DeleteFunc(w.charges, func(ch charge) bool { return !ch.lives(c.tree.root) })
	clear(w.charged)
	for _, ch := range w.charges {
		for _, key := range ch.offenders {
			w.charged[key] = true
		}
	}
}

// pick returns the evidence for a child of parent.
func (w *watch) pick(parent *node) (picked []beacon.Evidence) {
	for _, ch := range w.charges {
		if evidence := ch.at(parent); evidence != nil {
			if picked = append(picked, *evidence); len(picked) == beacon.EvidenceMax {
				break
			}
		}
	}
	return picked
}
