package modelcheck

import (
	"fmt"
	"math/bits"
)

// The weakenings of rules 4, 5 and 11, and the flaws that a [Round] looks for.
const (
	NoOffers   Weakening = "nothing is offered"
	NoProofs   Weakening = "a doubled rank's two headers are not offered"
	NoDoubling Weakening = "a second block does not double a rank"
	NoLap      Weakening = "a doubled rank is out for good"

	Jam   Flaw = "voters who never favour one block"
	Churn Flaw = "one rank can move a voter again and again"
)

const (
	// These are owners of a rank that are no voter.
	hostile, offline = -1, -2
	// A rank has up to three blocks, of which a later one is the better. A hostile rank's first is invalid.
	blocksPerRank = 3
	// noBlock is the standing of a voter that favours none.
	noBlock = 99
)

// Round asks whether one round always ends, which a [Case] cannot, since its heads move freely. The honest voters are
// exactly a quorum. Until the healing any block or outline may reach any voter at any time or never, each voter's windows
// pass at any pace, and a voter may lose all that it holds.
type Round struct {
	Voters int
	Owners []int // Of each rank: a voter, hostile or offline.
	Wipes  uint8
	// BadBuilds makes each honest rank's first block invalid, as after a bug in every engine.
	BadBuilds bool
	Weakening Weakening
	Want      Flaw
}

// Rounds lists the rules as they are, and then each way of getting them wrong.
func Rounds() []Round {
	return []Round{
		{Voters: 3, Owners: []int{offline, 0, 1}, Wipes: 1},
		{Voters: 2, Owners: []int{hostile, 0}, Wipes: 1},
		{Voters: 2, Owners: []int{0, 1}, BadBuilds: true},
		{Voters: 3, Owners: []int{hostile, 0}},
		{Voters: 2, Owners: []int{hostile, hostile, 0}},

		{Voters: 2, Owners: []int{0, 1}, Weakening: NoOffers, Want: Jam},
		{Voters: 2, Owners: []int{hostile, 0}, Weakening: NoProofs, Want: Jam},
		{Voters: 2, Owners: []int{hostile, 0}, Weakening: NoDoubling, Want: Churn},
		{Voters: 2, Owners: []int{hostile, 0}, Wipes: 1, Weakening: NoLap, Want: Jam},
		{Voters: 2, Owners: []int{0, 1}, BadBuilds: true, Weakening: NoLap, Want: Jam},
	}
}

func (r Round) String() string {
	text := fmt.Sprintf("a round of %d voters and %d ranks, %d wipes, bad builds: %t", r.Voters, len(r.Owners), r.Wipes, r.BadBuilds)
	if r.Weakening != "" {
		text += ", if " + string(r.Weakening)
	}
	return text
}

// Search explores breadth first, until it finds a flaw or has seen every state.
func (r Round) Search() (flaw Flaw, states int) {
	seen := map[roundState]struct{}{{}: {}}
	for queue := []roundState{{}}; len(queue) > 0 && flaw == None; queue = queue[1:] {
		flaw = r.flawIn(queue[0])
		r.successors(queue[0], func(s roundState) {
			if _, known := seen[s]; !known {
				seen[s], queue = struct{}{}, append(queue, s)
			}
		})
	}
	return flaw, len(seen)
}

// view is what one voter holds of the round.
type view struct {
	seat   [3]uint8 // For each rank, the first two outlines seen, as bits.
	held   [3]uint8 // For each rank, the best valid block in the tree, plus one. The others could only help a round to end.
	window uint8    // Past the last rank, a lap is over.
}

type roundState struct {
	views [3]view
	made  [3]uint8 // How many blocks each honest rank has signed.
	wipes uint8
}

func (r Round) doubled(v *view, rank int) bool {
	return r.Weakening != NoDoubling && bits.OnesCount8(v.seat[rank]) > 1
}

func (r Round) lapOver(v *view) bool { return r.Weakening != NoLap && int(v.window) == len(r.Owners) }

// standing is noBlock for a rank that sits out.
func (r Round) standing(v *view, rank int) int {
	switch {
	case !r.doubled(v, rank):
		return rank
	case r.lapOver(v):
		return len(r.Owners) + rank
	}
	return noBlock
}

// favourite is the block that a voter votes for and offers.
func (r Round) favourite(v *view) (standing, rank, block int) {
	standing = noBlock
	for i := range r.Owners {
		if v.held[i] != 0 && i <= int(v.window) && r.standing(v, i) < standing {
			standing, rank, block = r.standing(v, i), i, int(v.held[i])-1
		}
	}
	return standing, rank, block
}

func (r Round) takeSeat(v *view, rank, block int) {
	if !r.doubled(v, rank) {
		v.seat[rank] |= 1 << block
	}
}

func (r Round) receive(v *view, rank, block int) {
	r.takeSeat(v, rank, block)
	if valid := block > 0 || r.Owners[rank] != hostile && !r.BadBuilds; valid {
		v.held[rank] = max(v.held[rank], uint8(block)+1)
	}
}

func (r Round) propose(s *roundState, rank int) {
	if r.Owners[rank] < 0 {
		return
	}
	v := &s.views[r.Owners[rank]]
	if standing, _, _ := r.favourite(v); standing != noBlock || rank > int(v.window) || v.seat[rank] != 0 && !r.lapOver(v) {
		return
	}
	if s.made[rank] == blocksPerRank {
		panic("the model has too few blocks")
	}
	r.receive(v, rank, int(s.made[rank]))
	s.made[rank]++
}

func (r Round) successors(s roundState, visit func(roundState)) {
	for rank := range r.Owners {
		t := s
		r.propose(&t, rank)
		visit(t)
	}
	for i := range r.Voters {
		if t := s; int(s.views[i].window) < len(r.Owners) {
			t.views[i].window++
			visit(t)
		}
		if t := s; s.wipes < r.Wipes {
			t.views[i], t.wipes = view{}, s.wipes+1
			visit(t)
		}
		for rank, owner := range r.Owners {
			for block := 0; block < int(s.made[rank]) || owner == hostile && block < blocksPerRank; block++ {
				t := s
				r.takeSeat(&t.views[i], rank, block)
				visit(t)
				r.receive(&t.views[i], rank, block)
				visit(t)
			}
		}
	}
}

// offer is what one voter tells another in each slot of an overdue round, and what the other then fetches from it.
func (r Round) offer(from, to *view) {
	tell := func(rank, block int) {
		r.takeSeat(to, rank, block)
		if theirs, _, _ := r.favourite(to); r.standing(to, rank) <= min(theirs, noBlock-1) && int(from.held[rank]) == block+1 {
			r.receive(to, rank, block)
		}
	}
	standing, best, block := r.favourite(from)
	for rank := range min(standing, len(r.Owners), int(from.window)+1) {
		for b := range blocksPerRank {
			if r.doubled(from, rank) && from.seat[rank]&(1<<b) != 0 && r.Weakening != NoProofs {
				tell(rank, b)
			}
		}
	}
	if standing != noBlock {
		tell(best, block)
	}
}

// flawIn heals the network. All that was sent before is lost, and the hostile fall silent. Everyone must come to favour one
// block. Nor may a hostile rank replace its block in a voter's favour, or it could go on doing so for ever. That is not asked
// of a voter for which a whole lap has brought no valid block of an undoubled rank.
func (r Round) flawIn(s roundState) Flaw {
	for _, v := range s.views[:r.Voters] {
		if standing, rank, block := r.favourite(&v); standing < len(r.Owners) && r.Owners[rank] == hostile && block+1 < blocksPerRank {
			r.receive(&v, rank, block+1)
			if after, _, _ := r.favourite(&v); after == standing {
				return Churn
			}
		}
	}
	r.heal(&s)
	_, rank, block := r.favourite(&s.views[0])
	for i := range r.Voters {
		if standing, theirRank, theirBlock := r.favourite(&s.views[i]); standing == noBlock || theirRank != rank || theirBlock != block {
			return Jam
		}
	}
	return None
}

func (r Round) heal(s *roundState) {
	for before := (roundState{wipes: 255}); before != *s; {
		before = *s
		for i := range r.Voters {
			for j := range r.Voters {
				if i != j && r.Weakening != NoOffers {
					r.offer(&s.views[i], &s.views[j])
				}
			}
		}
		for rank := range r.Owners {
			r.propose(s, rank)
		}
		for i := range r.Voters {
			s.views[i].window = min(s.views[i].window+1, uint8(len(r.Owners)))
		}
	}
}
