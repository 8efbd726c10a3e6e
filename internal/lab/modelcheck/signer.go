package modelcheck

import (
	"cmp"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// This file gives V0 two cores on one remote signer. The cores remember none of their votes, and keep only to where rule 12
// ("Starting") let each resume. That covers cores that know nothing of each other, requests that come late or twice, and
// every choice of a node to serve.
// The signer's record is not modelled: it is the real one, [core.Safety.WithVote].

// The weakenings of a signer.
const (
	SignerSignsAll          Weakening = "the signer signs whatever its cores ask for"
	SignerDropsNotarization Weakening = "the signer keeps no notarization"
	SignerStartsUnnoticed   Weakening = "the cores go on when their signer starts"
)

func signerCases() (cases []Case) {
	for _, c := range []Case{
		{Validators: 4, Rounds: 3},
		{Validators: 3, Down: 1, Rounds: 3},
		{Validators: 4, Rounds: 3, LostDisk: true},
		{Validators: 3, Down: 1, Rounds: 3, LostDisk: true},
		{Validators: 3, Rounds: 3, LostDisk: true, Want: Slashable}, // Rule 12 assumes that under a third loses its record.
		{Validators: 4, Rounds: 2, Weakening: SignerSignsAll, Want: Slashable},
		{Validators: 3, Down: 1, Rounds: 2, Weakening: SignerDropsNotarization, Want: Deadlock},
		{Validators: 4, Rounds: 2, LostDisk: true, Weakening: SignerStartsUnnoticed, Want: Slashable},
	} {
		c.TwoCores, c.Watch = true, OwnVotes
		cases = append(cases, c)
	}
	return cases
}

// shared is a world in which V0 stands for whichever core acts next.
type shared struct {
	world

	other             voter
	otherRecovery     recovery
	otherFinalizeFrom int8

	record record
	// restarted says that the signer has lost its disk. stale is the openers that there were then, and floor is the lowest
	// position that a here certificate can name since.
	restarted bool
	stale     blockSet
	floor     int8
}

// record is a [core.Safety] that can be compared.
type record struct {
	position  int8
	notarized blockSet
	certified bool // It holds the notarization that gave the position.
}

func statement(kind beacon.Kind, b block) beacon.Statement {
	return beacon.Statement{Kind: kind, Position: beacon.Position{Round: beacon.Round(b.position())}, Block: wire.Hash{1, byte(b)}}
}

// with asks the real record.
func (r record) with(kind beacon.Kind, b block) (_ record, admitted bool) {
	held := core.Safety{Position: beacon.Position{Round: beacon.Round(r.position)}}
	for _, own := range rivalsAt(r.position) {
		if r.notarized.has(own) {
			held.Notarized = append(held.Notarized, beacon.Ref{Hash: statement(beacon.Notarize, own).Block})
		}
	}
	if r.certified {
		held.Highest = make([]beacon.Vote, 1)
	}
	var certificate *beacon.Vote
	if kind == beacon.Finalize {
		certificate = &beacon.Vote{Statement: statement(beacon.Notarize, b)}
	} else if b.position() > 0 {
		certificate = &beacon.Vote{Statement: statement(beacon.Notarize, b-2)}
	}
	held, err := held.WithVote(statement(kind, b), certificate, core.Imported{})
	r = record{position: int8(held.Position.Round), certified: len(held.Highest) > 0}
	for _, own := range held.Notarized {
		r.notarized = r.notarized.with(block(own.Hash[1]))
	}
	return r, err == nil
}

func (c *Case) searchTwoCores() Result {
	rules := *c
	rules.LostDisk = true // That makes the rules note what V0 signs.
	result := explore(model[shared]{
		successors: func(s *shared, visit func(step, shared)) {
			rules.twoCoresAct(s, c.LostDisk, func(how step, next shared) { rules.tidy(&next); visit(how, next) })
		},
		flawIn: rules.flawWithSigner,
		complete: func(s *shared) bool {
			return s.restarted == c.LostDisk && s.amnesiac.notarized.has(rivalsAt(c.positions() - 1)[0])
		},
	})
	result.Case = *c
	return result
}

func (c *Case) twoCoresAct(s *shared, mayRestart bool, visit func(step, shared)) {
	for _, from := range []shared{*s, s.swapped()} {
		from.amnesiac.hereFloor = from.floor
		for b := block(0); b.position() < c.positions(); b++ {
			if from.openers[b].exists && !from.stale.has(b) {
				from.amnesiac.fresh = from.amnesiac.fresh.with(b)
			}
		}
		c.successors(&from.world, func(how step, w world) {
			next := from
			next.world = w
			switch {
			case how.amnesiac && (how.verb == "notarizes" || how.verb == "finalizes"):
				c.ask(next, &from, how, visit)
				return
			case w.amnesiac.recovery == recovering && from.amnesiac.recovery == intact:
				if !mayRestart || from.restarted {
					return
				}
				c.restartSigner(&next, &from)
			}
			visit(how, next)
		})
	}
}

// ask takes back the vote that the rules have just cast, and puts it to the signer.
func (c *Case) ask(s shared, before *shared, how step, visit func(step, shared)) {
	b, was := how.block, before.openers[how.block]
	s.openers[b].notarizes, s.openers[b].finalizes = was.notarizes, was.finalizes
	s.amnesiac.notarized, s.amnesiac.finalized = before.amnesiac.notarized, before.amnesiac.finalized
	s.voters[0] = before.voters[0]

	kind, votes, signed := beacon.Notarize, &s.openers[b].notarizes, &s.amnesiac.notarized
	if how.verb == "finalizes" {
		kind, votes, signed = beacon.Finalize, &s.openers[b].finalizes, &s.amnesiac.finalized
	}
	if c.Weakening != SignerSignsAll {
		var admitted bool
		if s.record, admitted = s.record.with(kind, b); !admitted {
			return
		}
	}
	s.record.certified = s.record.certified && c.Weakening != SignerDropsNotarization
	c.sign(0, b, votes, signed)
	visit(how, s)
}

// restartSigner empties its record, which covers any old one. Both cores start afresh, here with empty disks too.
func (c *Case) restartSigner(s, before *shared) {
	s.restarted, s.record, s.floor = true, record{}, s.amnesiac.hereFloor
	if c.Weakening == SignerStartsUnnoticed {
		s.world = before.world
		return
	}
	s.other, s.otherRecovery = voter{}, recovering
	for b := block(0); b.position() < c.positions(); b++ {
		if s.openers[b].exists {
			s.stale = s.stale.with(b)
		}
	}
}

func (s shared) swapped() shared {
	a := &s.amnesiac
	s.voters[0], s.other = s.other, s.voters[0]
	a.recovery, s.otherRecovery = s.otherRecovery, a.recovery
	a.finalizeFrom, s.otherFinalizeFrom = s.otherFinalizeFrom, a.finalizeFrom
	return s
}

// tidy makes worlds equal that differ in nothing that a slashable vote or a deadlock depends on.
func (c *Case) tidy(s *shared) {
	c.forgetWhatNoImportNeeds(&s.world)
	s.sortVoters(1, c.voters())
	s.amnesiac.fresh, s.amnesiac.hereFloor = 0, 0
	if s.amnesiac.recovery != recovering && s.otherRecovery != recovering {
		s.stale, s.floor = 0, 0
	}
	if cmp.Or(cmp.Compare(s.voters[0].position, s.other.position),
		cmp.Compare(s.amnesiac.recovery, s.otherRecovery), cmp.Compare(s.amnesiac.finalizeFrom, s.otherFinalizeFrom)) > 0 {
		*s = s.swapped()
	}
}

// flawWithSigner adds a jam. Both cores may die with all that they hold, and be replaced. If the others then need the signer in
// a round that it has left, it must be able to show them the way out.
func (c *Case) flawWithSigner(s *shared) Flaw {
	w := s.world
	w.voters[0].position = max(w.voters[0].position, s.other.position, s.record.position)
	if flaw := c.flawIn(&w); flaw != None {
		return flaw
	}
	for _, v := range s.voters[1:c.voters()] {
		if v.position >= s.record.position {
			return None
		}
	}
	if c.voters()-1 < c.quorum() && !s.record.certified {
		return Deadlock
	}
	return None
}
