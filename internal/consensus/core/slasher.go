package core

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/registry"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// slasher looks for conflicting votes. It reports their signers, and keeps what would cost a stake until that has been finalized.
type slasher struct {
	// position is the node's, and lastEra the one at which it left the era before. A closing
	// finalization moves the node to a new era at once, and its rival may come a moment later.
	position, lastEra beacon.Position
	// ballots holds each member's votes at the positions within [beacon.NearRounds] of those two (rule 15, "Limits").
	ballots map[beacon.Position][]ballot
	// certificates does the same for quorums' votes alone, which a member's ballot may have had no room for.
	certificates map[beacon.Position]*ballot
	// reported are the keys that the operator has been told of in this era.
	reported map[bls.PublicKey]bool
	// pending has those with the most offenders first. Each outlasts what was held against some validator,
	// so there are only a few for each, and none need be dropped for lack of room.
	pending []pendingEvidence
	// offenders has those of all charges, each with the longest term of any.
	offenders map[bls.PublicKey]term
}

// ballot is enough of one validator's votes at one position to catch any conflict among them all:
// of notarizes for two different blocks, at least one differs from whatever it finalizes.
type ballot struct {
	finalize  *beacon.Vote
	notarizes [2]*beacon.Vote
}

type pendingEvidence struct {
	evidence  *beacon.Evidence
	offenders []bls.PublicKey
	sets      []beacon.Set // That of the votes, for when the registry has forgotten it.
}

// term is how long evidence is sure to be good for a block. Any that must bring its own set is void once one of its
// signers is paid out, which an offender can time. So it must not stand in the way of evidence with a longer term.
type term uint8

const (
	untilAPayout term = iota + 1
	untilNextEra      // Votes of the era before need their set from then on.
	lasting
)

func (c *Core) termOf(evidence *beacon.Evidence) term {
	switch era := c.tree.root.header.Position.Era; {
	case len(evidence.Sets) > 0:
		return untilAPayout
	case len(evidence.Votes) == 0 || evidence.Era() >= era:
		return lasting
	case admissible(evidence, era):
		return untilNextEra
	}
	return untilAPayout
}

func (w *slasher) add(ch pendingEvidence, good term) {
	w.pending = append(w.pending, ch)
	for _, key := range ch.offenders {
		w.offenders[key] = max(w.offenders[key], good)
	}
}

// carried returns the evidence as a child of parent must carry it.
func (ch *pendingEvidence) carried(parent *node) *beacon.Evidence {
	evidence := *ch.evidence
	if !admissible(&evidence, parent.header.Position.Era) {
		evidence.Sets = ch.sets
	}
	return &evidence
}

// stillUsable reports whether a descendant of the finalized block may yet carry a charge, whose offenders it
// narrows to those who would lose by it. Evidence that is early is kept only if its time is about to
// come, or it would stand in the way of evidence against the same validator that can be used now.
func (c *Core) stillUsable(ch *pendingEvidence, slashing registry.Slashing) bool {
	if ch.offenders = slashing.Liable(ch.carried(c.tree.root), ch.offenders); len(ch.offenders) == 0 {
		return false
	}
	if slashing.Early(ch.evidence, c.slot+heldSlots) {
		return ch.sets != nil // Votes of the next era, whose set is known already.
	}
	return slashing.Admits(ch.carried(c.tree.root))
}

func newSlasher() slasher {
	return slasher{
		ballots: make(map[beacon.Position][]ballot), certificates: make(map[beacon.Position]*ballot),
		reported: make(map[bls.PublicKey]bool), offenders: make(map[bls.PublicKey]term),
	}
}

// slashing judges evidence for the blocks that are yet to become final.
func (c *Core) slashing() registry.Slashing {
	return c.config.Rules.Slashing(c.tree.root.state, c.verifier.Newest().Version, c.slot)
}

// sparesAccidents reports whether no block can ever again slash a lone double signature. A block of the last era still can,
// so it takes a finalized one of version 4. A node that is behind errs towards caution.
func (c *Core) sparesAccidents() bool { return c.tree.root.state.Current().Version.SlashesOnlyForks() }

func (w *slasher) covers(p beacon.Position) bool {
	near := func(q beacon.Position) bool {
		return p.Era == q.Era && max(p.Round, q.Round)-min(p.Round, q.Round) <= beacon.NearRounds
	}
	return near(w.position) || w.position.Era > 0 && near(w.lastEra)
}

func (w *slasher) moveTo(position beacon.Position) {
	if position.Era != w.position.Era {
		w.lastEra = w.position
		clear(w.reported)
	}
	w.position = position
	maps.DeleteFunc(w.ballots, func(p beacon.Position, _ []ballot) bool { return !w.covers(p) })
	maps.DeleteFunc(w.certificates, func(p beacon.Position, _ *ballot) bool { return !w.covers(p) })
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
	w, position := &c.slasher, vote.Statement.Position
	if !w.covers(position) {
		return
	}
	ballots := w.ballots[position]
	if ballots == nil {
		ballots = make([]ballot, committee.Size())
		w.ballots[position], w.certificates[position] = ballots, new(ballot)
	}
	if committee.IsQuorum(vote.Signers) {
		if earlier := w.certificates[position].cast(vote); earlier != nil {
			c.reportEvidence(&beacon.Evidence{Votes: []beacon.Vote{*earlier, *vote}}, committee)
		}
	}
	var tried []*beacon.Vote
	for i := range vote.Signers.All() {
		if earlier := ballots[i].cast(vote); earlier != nil && w.offenders[committee.Members[i].Key] < lasting && !slices.Contains(tried, earlier) {
			tried = append(tried, earlier)
			c.reportEvidence(&beacon.Evidence{Votes: []beacon.Vote{*earlier, *vote}}, committee)
		}
	}
}

// reportEvidence keeps evidence for a block if it costs a stake. It names each signer once in an era, even if it does not.
func (c *Core) reportEvidence(evidence *beacon.Evidence, committee *beacon.Committee) (kept bool) {
	found := FoundEvidence{Evidence: evidence, Keys: evidence.Offenders(committee), Kept: c.keepEvidence(evidence, committee)}
	if !found.Kept {
		found.Keys = slices.DeleteFunc(found.Keys, func(key bls.PublicKey) bool { return c.slasher.reported[key] })
	}
	for _, key := range found.Keys {
		c.slasher.reported[key] = true
	}
	if len(found.Keys) > 0 {
		c.emit(found)
	}
	return found.Kept
}

func (e VerifiedEvidence) applyTo(c *Core) error {
	c.out.Relay = c.reportEvidence(e.evidence, e.committee)
	return nil
}

// keepEvidence keeps evidence if it would cost stake that no other evidence does, or none with as long a [term].
// That also bounds how much of it any offender can make the network relay.
func (c *Core) keepEvidence(evidence *beacon.Evidence, committee *beacon.Committee) (kept bool) {
	w, good := &c.slasher, c.termOf(evidence)
	offenders := slices.DeleteFunc(evidence.Offenders(committee), func(key bls.PublicKey) bool { return w.offenders[key] >= good })
	ch := pendingEvidence{evidence: evidence, offenders: offenders}
	if committee != nil {
		ch.sets = []beacon.Set{committee.Set}
	}
	if len(offenders) == 0 || !c.stillUsable(&ch, c.slashing()) {
		return false
	}
	w.add(ch, good)
	c.out.Save.Evidence = append(c.out.Save.Evidence, evidence)
	slices.SortStableFunc(w.pending, func(a, b pendingEvidence) int { return len(b.offenders) - len(a.offenders) })
	return true
}

// paysForItsSets reports whether a block's verified evidence may be relayed. Evidence that brings its own set can be
// half a megabyte, and the block may never enter any chain. So it must cost a stake, and is kept for our own blocks.
func (c *Core) paysForItsSets(all []beacon.Evidence) bool {
	for _, evidence := range all {
		if len(evidence.Sets) == 0 {
			continue
		}
		if !c.stillUsable(&pendingEvidence{evidence: &evidence, offenders: evidence.Offenders(nil)}, c.slashing()) {
			return false
		}
		c.keepEvidence(&evidence, nil)
	}
	return true
}

// dropSpentEvidence forgets charges that the finalized chain has acted on, or no longer can.
func (c *Core) dropSpentEvidence() {
	w := &c.slasher
	if len(w.pending) == 0 {
		return
	}
	slashing, before := c.slashing(), w.pending
	w.pending = nil
	clear(w.offenders)
	for _, ch := range before {
		if !c.stillUsable(&ch, slashing) {
			c.out.Save.Spent = append(c.out.Save.Spent, ch.evidence)
			continue
		}
		w.add(ch, c.termOf(ch.evidence))
	}
}

// evidenceFor returns what a proposal should carry.
func (c *Core) evidenceFor(parent *node, p Propose) (picked []beacon.Evidence) {
	w, slot := &c.slasher, p.Slot
	if len(w.pending) == 0 {
		return nil
	}
	slashing := c.config.Rules.Slashing(parent.state, p.Version, slot)
	for _, ch := range w.pending {
		evidence := ch.carried(parent)
		if slashing.Early(evidence, slot) || len(slashing.Liable(evidence, ch.offenders)) == 0 || !slashing.Admits(evidence) {
			continue
		}
		if picked = append(picked, *evidence); len(picked) == beacon.EvidenceMax {
			break
		}
	}
	return picked
}
