package startup

import (
	"slices"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// This file is the part of rule 12, "Starting", that guards against a twin: another node that runs the same
// validator key. Ethereum's clients call this doppelganger protection.
//
// A BLS signature is the same whoever makes it, so once two nodes both vote, neither can tell the other's votes
// from its own. A node can find a twin only before its first vote. Until then, its key among the signers for a
// fresh slot proves one, since an earlier run of this node ended before that slot began. An old vote proves
// nothing, so neither a replay nor a lost disk can raise the alarm.
//
// A certificate holds only the quickest two thirds, so the node also waits for the late votes, which come in
// a participation sample:
//
//	start     fresh slot   certificate        sample
//	  |---- 2 to 4 s ---|------|---- 1 to 1.5 s ---|-- may sign
//
// It waits only when a quorum is notarizing without it. A network that has stopped is never kept waiting.
// Twins that start then are found by their host records instead; see package aggregation.
//
// That takes seconds, and under version 3 two copies that each propose once are slashed. So there a key that is likely to
// have a twin, as one that was just imported, begins on probation: it casts only here votes until its host record has stood unanswered.
//
// Version 4 slashes neither copy, so it has no probation, and can afford to doubt the first fresh vote. That may be the node's
// own, from a run on a fast clock whose record is lost. The node starts anew and listens. A twin goes on voting, and so proves itself.
const (
	// ListenTurnsMin is when an honest sample has come. A hostile peer can send a thin one sooner.
	ListenTurnsMin = 6
	// ListenTurnsMax ends the wait if no sample comes, so that aggregators cannot keep a validator out.
	ListenTurnsMax = 8 * beacon.TurnsPerSlot
	// lastVotesSlots is how far past a vote that was heard a run that has ended is taken to have voted.
	lastVotesSlots = 2
)

// listener is what the node has heard of its own keys since it started.
type listener struct {
	// voted says that the node has cast a notarize or a finalize, and so can learn no more by listening, but of keys on probation.
	voted bool
	// votedSlot is the newest slot that it knows it voted for before it began to listen. It is usually before
	// the first fresh slot, but not if the clock has been set back.
	votedSlot beacon.Slot
	// castSlot is the newest that it has voted for since. Keys on probation had no part in those votes.
	castSlot beacon.Slot

	waiting bool
	since   beacon.Turn // When the wait began.
	sampled bool
	// suspected says that a fresh vote of its keys has been heard and doubted. suspectUntil ends the wait for another.
	suspected    bool
	suspectUntil beacon.Turn
}

// Listen looks at a vote before anything else does, so that a twin is reported ahead of any vote of ours.
// It returns the keys that the vote shows to have a twin.
func (g *Gate) Listen(vote *beacon.Vote, committee *beacon.Committee) (found []bls.PublicKey) {
	l, statement := &g.listener, vote.Statement
	unused := g.chain.Keys()
	if l.voted {
		unused = g.onProbation()
	}
	if l.voted && len(unused) == 0 || !g.isFreshAndBegun(statement.Slot) {
		return nil
	}
	// Here votes show no twin. We cast them ourselves, and under a fast clock may have done so for any slot.
	if statement.Kind == beacon.Here {
		l.waiting = l.waiting && !committee.IsQuorum(vote.Signers)
		return nil
	}
	var twinned []bls.PublicKey
	for _, key := range unused {
		if place, member := committee.Index(key); member && vote.Signers.Has(place) {
			twinned = append(twinned, key)
		}
	}
	if len(twinned) > 0 && statement.Slot > l.votedSlot {
		if g.chain.SparesAccidents() && !l.suspected {
			g.suspectTwin(statement.Slot)
			return nil
		}
		l.suspectUntil = 0 // A remote signer may find that the votes were its own, for another node.
		found = twinned
	}
	switch {
	case l.voted:
	case !g.trust.confirmed && committee.IsQuorum(vote.Signers):
		l.waiting, l.since, l.sampled = true, g.turn, false
	case statement.Kind == beacon.Notarize && statement.Position.Less(g.chain.Position()):
		l.sampled = true // The round is over, so these are its late votes.
	}
	return found
}

// suspectTwin begins rule 12 ("Starting") anew, since the keys have signed in a slot what their record lacks.
func (g *Gate) suspectTwin(slot beacon.Slot) {
	g.freshSlot = max(g.freshSlot, FreshSlot(g.clock, g.nowMs), slot+lastVotesSlots+1)
	g.proposeFrom, g.resumed = max(g.proposeFrom, g.freshSlot), nil
	g.waivers.restart(g.slot)
	g.listener.suspected, g.listener.suspectUntil = true, g.turn+ListenTurnsMax
}

// Listening reports whether the node must wait to hear if its keys are voting elsewhere.
func (g *Gate) Listening() bool { return g.turn < g.listener.until() }

// ListenUntil is when that ends.
func (g *Gate) ListenUntil() beacon.Turn { return g.listener.until() }

func (l *listener) until() beacon.Turn {
	switch {
	case !l.waiting:
		return l.suspectUntil
	case l.sampled:
		return max(l.suspectUntil, l.since+ListenTurnsMin)
	}
	return max(l.suspectUntil, l.since+ListenTurnsMax)
}

// NoteCast is told of each notarize and finalize that the node casts.
func (g *Gate) NoteCast(slot beacon.Slot) {
	l := &g.listener
	l.voted, l.waiting, l.castSlot = true, false, max(l.castSlot, slot)
}

// NoteRecorded is told of the slots in the signing record.
func (g *Gate) NoteRecorded(slot beacon.Slot) { g.listener.votedSlot = max(g.listener.votedSlot, slot) }

// EndProbation is told that no other node has answered this one's claim to some keys.
func (g *Gate) EndProbation(keys []bls.PublicKey) {
	g.past.OnProbation = bls.Without(g.past.OnProbation, keys)
}

// onProbation returns those keys of the set that are.
func (g *Gate) onProbation() []bls.PublicKey {
	// At a launch there is no vote to hear a twin by, and no waiver to wait for.
	if g.chain.SparesAccidents() && g.chain.Position() != (beacon.Position{}) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.past.OnProbation), func(key bls.PublicKey) bool {
		_, member := g.chain.Committee().Index(key)
		return !member
	})
}
