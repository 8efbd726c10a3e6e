package core

import (
	"errors"
	"math"
	"slices"

	"github.com/larchmont-pay/larchmont/internal/consensus/pacemaker"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// This file brings every node to favour one block of a round, however long they were apart (rules 4 and 11, "Head" and
// "Here"). The best rank's block wins, so two things could keep nodes from agreeing:
//
//   - Some have never heard of that block, since gossip carries it only once. So each node *offers* its peers the block that it
//     favours, and goes on doing so while the round is overdue.
//   - A hostile rank makes one block after another. So each rank has one *seat* in a round. A second block *doubles* the rank,
//     which then comes after all others. A node offers the two headers as well, to those who still favour one of them.
//
// Doubling is no offence, since an honest proposer that loses its disk can do it. Nor is a doubled rank out for good, or a
// bug that made every engine build one invalid block would halt the chain. The Internet Computer disqualifies such ranks.

const (
	// lapTurns is how long a doubled rank sits out, which lets every other have its window first.
	lapTurns = beacon.Ranks * pacemaker.WindowTurns
	// spellTurns is how long it then counts, and sits out again, by turns. That is time for a round, or for sixteen windows.
	spellTurns = 8 * beacon.TurnsPerSlot
	// offerEveryTurns is the most that passes between the end of a cut and the first offer across it.
	offerEveryTurns = beacon.TurnsPerSlot / 2
	// seatedRounds is how many unfinalized rounds keep their seats.
	seatedRounds = 64
)

// A seat is one proposer's rank in one round. Only blocks that come with their certificate take it, so a child that was
// made early, on a block that then lost, does not count.
type seat struct {
	outlines  []*beacon.Block // Of its first two blocks.
	doubledIn beacon.Turn
	// told is how many of the outlines peers have had from us, and toldIn is when they last had any.
	told   int
	toldIn beacon.Turn
}

func (s *seat) doubled() bool { return s != nil && len(s.outlines) > 1 }

func (s *seat) task() *beacon.Header { return &s.outlines[0].Header }

func (s *seat) has(header *beacon.Header) bool {
	return slices.ContainsFunc(s.outlines, func(o *beacon.Block) bool { return o.Header == *header })
}

// standing is a rank's place in its round, with the doubled last.
func (s *seat) standing(rank beacon.Rank) int {
	if s.doubled() {
		return beacon.Ranks + int(rank)
	}
	return int(rank)
}

func (n *node) standing() int { return n.seat.standing(n.header.Rank) }

// headStanding is what a block of the node's round has to beat.
func (c *Core) headStanding() int {
	if c.head.header.Position != c.certificates.position {
		return math.MaxInt
	}
	return c.head.standing()
}

// outlineOf copies what it keeps, since a pointer into a block would keep the block's transfers alive.
func outlineOf(block *beacon.Block) *beacon.Block {
	outline := &beacon.Block{Header: block.Header, Signature: block.Signature, Body: beacon.Body{Reveal: block.Body.Reveal}}
	if outline.Body.Closings = slices.Clone(block.Body.Closings); len(block.Body.Closings) == 0 {
		outline.Notarizations = slices.Clone(block.Notarizations)
	}
	return outline
}

// seatOf returns nil if a header's rank has no block yet.
func (c *Core) seatOf(header *beacon.Header) *seat {
	for _, s := range c.seats[header.Position] {
		if isSameTask(s.task(), header) {
			return s
		}
	}
	return nil
}

func (c *Core) takeSeat(outline *beacon.Block) *seat {
	header := &outline.Header
	s := c.seatOf(header)
	switch {
	case s == nil:
		s = &seat{outlines: []*beacon.Block{outline}}
		c.seats[header.Position] = append(c.seats[header.Position], s)
		if slices.ContainsFunc(c.inbox.seen[header.Slot], func(seen seenHeader) bool { return seen.relayed && seen.Header == *header }) {
			s.told = 1
		}
		c.pacemaker.NoteProposer(header)
	case !s.doubled() && !s.has(header):
		s.outlines, s.doubledIn = append(s.outlines, outline), c.turn
		if c.head.seat == s {
			c.pacemaker.ResumeWindows(header.Position)
		}
	}
	return s
}

// vacateOldSeats forgets the seats of a round far below a new block. Only the node's own round is offered, and while
// rounds end unfinalized, their outlines would double the memory that each block takes.
func (c *Core) vacateOldSeats(n *node) {
	if n.header.Height > c.tree.root.header.Height+seatedRounds {
		old := n.ancestor(n.header.Height - seatedRounds)
		old.seat, old.outline = nil, nil
		delete(c.seats, old.header.Position)
	}
}

// sitsOut reports whether a seat's blocks may be neither the head nor executed. That ends with their round, since one may have won it.
//
// Nobody proposes while such a block is the head, and its rank can replace it for ever. So after their lap all doubled ranks
// sit out every other spell, in which the ranks that could not propose before have their windows again.
func (c *Core) sitsOut(s *seat) bool {
	if !s.doubled() || s.task().Position.Less(c.certificates.position) {
		return false
	}
	return c.turn < s.doubledIn+lapTurns || c.turn/spellTurns%2 == 1
}

// wouldDouble reports whether one of this node's ranks has made its block already. If a whole lap has brought the
// round no valid block, it may make another.
func (c *Core) wouldDouble(header *beacon.Header) bool {
	if c.seatOf(header) != nil {
		return c.turn < c.pacemaker.WindowsFrom(&c.head.timing, header.Position)+lapTurns
	}
	return slices.ContainsFunc(c.inbox.held, func(h heldBlock) bool {
		return h.block.Header.Parent == header.Parent && isSameTask(&h.block.Header, header)
	})
}

// maybeOffer sends at once what gossip has not carried, and everything again and again while the round is overdue.
func (c *Core) maybeOffer() {
	overdue, now := c.pacemaker.IsOverdue(), c.turn-c.turn%offerEveryTurns
	for _, s := range c.seats[c.certificates.position] {
		if overdue {
			c.wakeAt(now + offerEveryTurns)
		}
		told := s.told == len(s.outlines) && (s.toldIn == now || !overdue)
		if told || s != c.head.seat && !c.isPassedOver(s) {
			continue
		}
		s.told, s.toldIn = len(s.outlines), now
		for _, outline := range s.outlines {
			c.emit(Offer{Outline: outline})
		}
		if s == c.head.seat && !s.has(&c.head.header) {
			c.emit(Offer{Outline: c.head.outline})
		}
	}
}

// isPassedOver reports whether peers who do not know that a rank is doubled may favour its block over our head.
// That goes for the head's own rank too, which has two proposers in the round in which the schedule changes.
// A rank whose window has yet to come is left out, or a third of the stake could have each node send 42 offers in every round.
func (c *Core) isPassedOver(s *seat) bool {
	task := s.task()
	if !s.doubled() || int(task.Rank) > c.headStanding() {
		return false
	}
	return c.head.header.Position == task.Position || c.turn >= c.pacemaker.RankDueTurn(&c.head.timing, task)
}

// VerifiedOffer is the event of an outline that its proposer has signed, with the certificate that opens its round.
type VerifiedOffer struct{ outline *beacon.Block }

// Offer checks what a peer's [Offer] has sent.
func (v *Verifier) Offer(offered *beacon.Block) (VerifiedOffer, error) {
	outline := outlineOf(offered)
	committee, err := v.checkProposer(&beacon.CompactBlock{Block: *outline})
	if err != nil {
		return VerifiedOffer{}, err
	}
	certificate, header := outline.Certificate(), &outline.Header
	if certificate == nil {
		return VerifiedOffer{}, errors.New("an offered block opens no round")
	}
	if s := certificate.Statement; len(outline.Body.Closings) == 0 && (s.Block != header.Parent || s.Position.NextRound() != header.Position) {
		return VerifiedOffer{}, errors.New("an offered block lacks its parent's certificate")
	}
	if err := v.checker.Certificate(committee, certificate); err != nil {
		return VerifiedOffer{}, err
	}
	return VerifiedOffer{outline: outline}, nil
}

// An offer is relayed only by becoming the node's own. [Output.Relay] says that its block is being fetched.
func (e VerifiedOffer) applyTo(c *Core) error {
	header := &e.outline.Header
	if header.Position != c.certificates.position {
		return nil
	}
	s := c.takeSeat(e.outline)
	endsASplit := header.Payload.IsZero() && !c.head.extends.IsZero() && c.handoffIsStalled()
	mayWin := s.standing(header.Rank) <= c.headStanding() || endsASplit
	if mayWin && !c.sitsOut(s) && c.gate.Begun(header.Slot) {
		c.out.Relay = c.fetch(header.Hash())
	}
	return nil
}
