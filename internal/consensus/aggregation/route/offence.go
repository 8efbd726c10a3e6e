package route

import (
	"maps"
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// offenders are the members of one set whom we have evidence against. Evidence is passed on only if it
// adds to them, which bounds how much of it the network can be made to carry.
type offenders struct {
	committee *beacon.Committee
	// known signed any two votes that conflict, and forked two certificates. Version 4 slashes only those, so a lone
	// offence must not use up a member's place.
	known, forked beacon.Bitmap
}

func newOffenders(committee *beacon.Committee) offenders {
	return offenders{committee: committee, known: beacon.NewBitmap(committee.Size()), forked: beacon.NewBitmap(committee.Size())}
}

// of returns those who are known for an offence as grave as that of two votes.
func (o *offenders) of(a, b *beacon.Vote) beacon.Bitmap {
	if o.committee.IsQuorum(a.Signers) && o.committee.IsQuorum(b.Signers) {
		return o.forked
	}
	return o.known
}

// wouldGrow reports whether two conflicting votes share a signer who is not yet known to have offended so.
func (o *offenders) wouldGrow(a, b *beacon.Vote) bool {
	known := o.of(a, b)
	for i := range a.Signers.All() {
		if i < o.committee.Size() && b.Signers.Has(i) && !known.Has(i) {
			return true
		}
	}
	return false
}

// endedEra is what is kept of the era before ours. Its closing finalization moved us on at once, so
// a rival to that, or evidence that was on its way, arrives after the era is over.
type endedEra struct {
	offenders

	certificates []beacon.Vote
}

func (r *Router) endEra(previous *Roster) *endedEra {
	if previous == nil {
		return nil
	}
	ended := &endedEra{offenders: r.offenders}
	for known := range maps.Values(r.results) {
		if known.weight == quorum {
			ended.certificates = append(ended.certificates, known.vote)
		}
	}
	slices.SortFunc(ended.certificates, func(a, b beacon.Vote) int { return slices.Compare(a.Signature[:], b.Signature[:]) })
	return ended
}

// receiveOfLastEra looks for offences in a message of another era. Nothing else in it is of use: one
// of us is behind, and catching up will mend that.
func (r *Router) receiveOfLastEra(from Peer, message Message) error {
	last, vote := r.lastEra, &message.Votes[0]
	if last == nil || vote.Statement.Position.Era != last.committee.Era {
		return nil
	}
	if message.Purpose == Offence {
		return r.receiveOffence(from, &last.offenders, beacon.Evidence{Votes: message.Votes})
	}
	for _, known := range last.certificates {
		if message.Purpose == Result && known.Statement.Conflicts(vote.Statement) {
			return r.receiveOffence(from, &last.offenders, beacon.Evidence{Votes: []beacon.Vote{known, *vote}})
		}
	}
	return nil
}

// lookForOffence compares a new partial with the votes that would conflict with it.
func (r *Router) lookForOffence(t *tally, p *partial) {
	for _, rival := range r.tallies {
		if !rival.statement.Conflicts(t.statement) || !rival.claimed.Overlaps(p.vote.Signers) {
			continue
		}
		for _, other := range slices.Clone(rival.partials) {
			if r.offenders.wouldGrow(&p.vote, &other.vote) && r.genuine(t, p) && r.genuine(rival, other) {
				r.acceptOffence(r.Self, &r.offenders, beacon.Evidence{Votes: []beacon.Vote{other.vote, p.vote}})
			}
		}
	}
}

// genuine checks one partial alone, and expels it if it is bad.
func (r *Router) genuine(t *tally, p *partial) bool {
	if t.bySource[p.source] != p {
		return false // Expelled already.
	}
	valid := p.verified || r.addAndVerify([]*partial{p}) != nil
	if !valid {
		r.expel(t, []*partial{p})
	}
	return valid
}

func (r *Router) receiveOffence(from Peer, o *offenders, evidence beacon.Evidence) error {
	if !o.wouldGrow(&evidence.Votes[0], &evidence.Votes[1]) {
		return nil
	}
	if err := r.Checker.Evidence(o.committee, nil, &evidence); err != nil {
		return err
	}
	r.acceptOffence(from, o, evidence)
	return nil
}

// acceptOffence sends evidence to every neighbour. It goes out only once, so none may be left to chance.
func (r *Router) acceptOffence(from Peer, o *offenders, evidence beacon.Evidence) {
	known := o.of(&evidence.Votes[0], &evidence.Votes[1])
	for i := range evidence.Votes[0].Signers.All() {
		if evidence.Votes[1].Signers.Has(i) {
			o.known.Add(i)
			known.Add(i)
		}
	}
	r.out.Evidence = append(r.out.Evidence, evidence)
	r.gossip(from, len(r.neighbours), Message{Purpose: Offence, Votes: evidence.Votes})
}
