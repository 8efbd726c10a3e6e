//go:build slow

package consensus

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// This file attacks where a rank's one seat does not settle a round: at an era's end, at the change of schedule, and after a lap.

// scheduleSlots is how long after its anchor an era keeps the last one's proposers.
const scheduleSlots = 2 * epochSlots

func newSiegeOfShortEras(t *testing.T, seed uint64, hostile ledger.Amount) *siege {
	s := newSiegeOn(t, cast{eraSlots: 3 * epochSlots}, seed, hostile, 3334-hostile)
	s.run(2)
	s.lookOnline()
	return s
}

// withControlOn plays one seed, whose schedule soon gives the attacker its chance.
func withControlOn(t *testing.T, seed uint64, play func(t *testing.T, seed uint64, attack bool)) {
	t.Run("control", func(t *testing.T) { play(t, seed, false) })
	t.Run("attack", func(t *testing.T) { play(t, seed, true) })
}

// certifiedChild signs a block that comes with its parent's notarization, or returns nil.
func (s *siege) certifiedChild(parent *beacon.Block, rank beacon.Rank, turn beacon.Turn) *beacon.Block {
	certificate := s.certificate(parent)
	if certificate == nil {
		return nil
	}
	block := s.make(parent, rank, turn, form{})
	if block != nil {
		block.Notarizations = []beacon.Vote{*certificate}
	}
	return block
}

// An era's first block may have any parent past the closing, and comes three turns after it. The attacker makes a newer
// such parent in every turn.
func TestEverNewerBlocksOfAClosedEraDoNotKeepTheNextFromOpening(t *testing.T) {
	withControlOn(t, 3, func(t *testing.T, seed uint64, attack bool) {
		s := newSiegeOfShortEras(t, seed, 3333)
		attacked := map[beacon.Era]bool{}
		s.every(siegeTickMs/5, func() {
			on := s.head(s.victim)
			if !attack || on.Header.Position.Era == s.position.Era || !on.Header.Boundary.Reached() {
				return
			}
			if s.certificate(on) == nil {
				on = s.audit.blocks[on.Header.Parent]
			}
			if block := s.certifiedChild(on, beacon.FirstRank, s.turn()); block != nil {
				attacked[s.position.Era] = true
				s.show(block, core.Fetched, s.honest...)
			}
		})
		s.runUntil(s.nowMs+300*slotMs, func() bool { return s.longestMs > 2*LivenessMs })
		if s.wantLive(); attack && len(attacked) == 0 {
			t.Error("the attacker had no chance, so this shows nothing")
		}
	})
}

// An era's first round begins with a finalization, a whole trip of votes after any other would.
func TestNoPromptProposerMissesItsDeadlineAsErasChange(t *testing.T) {
	s := newSiegeOfShortEras(t, 2, 2000)
	if s.run(700); s.position.Era < 12 || s.counts["blocks that missed their deadline"] > 0 {
		t.Errorf("%d did in %d eras", s.counts["blocks that missed their deadline"], s.position.Era)
	}
}

// In the round in which the schedule changes, one rank has two proposers. The victim favours the hostile one's block,
// which is the later. Only the rest know that it is doubled, and they favour the honest one's.
func TestADoublingIsOfferedThoughTheHeadHasTheSameRank(t *testing.T) {
	withControlOn(t, 2, func(t *testing.T, seed uint64, attack bool) {
		s := newSiegeOfShortEras(t, seed, 2000)
		var honest, hostile *beacon.Block
		var changeIn beacon.Turn
		if !s.runUntil(s.nowMs+5000*slotMs, func() bool {
			if changeIn = (s.committee().AnchorSlot + scheduleSlots).FirstTurn(); s.turn()+2 < changeIn || s.turn() > changeIn {
				return false
			}
			for _, n := range s.honest[1:] {
				honest = s.audit.blocks[n.core.Status().Wanted]
				if header := &honest.Header; header.Turn() < changeIn && header.Turn()+1 >= s.turn() && header.Position == s.position {
					if hostile = s.certifiedChild(s.audit.blocks[header.Parent], header.Rank, changeIn); hostile != nil {
						return true
					}
				}
			}
			return false
		}) {
			t.Fatalf("the attacker had no chance, so this shows nothing: %v", s.audit.broken)
		}
		parent := s.audit.blocks[honest.Header.Parent]
		s.show(honest, core.Fetched, s.honest[1:]...)
		s.show(hostile, core.Fetched, s.victim)
		if s.wait(slotMs / 4); attack {
			for _, block := range []*beacon.Block{hostile, s.certifiedChild(parent, honest.Header.Rank, changeIn+1)} {
				for _, n := range s.honest[1:] {
					n.receiveOffer(s.attacker, block)
				}
			}
		}
		s.check(parent)
	})
}

// For over a lap no honest rank can make a block, as when every engine is too busy to build. A doubled rank's block is then the
// head. The attacker gives each half of the nodes a newer one in every other turn.
func TestHonestRanksProposeAgainThoughADoubledRankHasTheHead(t *testing.T) {
	withControlOn(t, 3, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		vanish := func(gone bool) {
			for _, n := range s.honest {
				for _, key := range n.keys {
					s.vanished[key] = gone
				}
			}
		}
		parent := s.await(func(parent *beacon.Block) bool { return s.leadingRanks(parent) > 1 })
		vanish(true)
		s.every(siegeTickMs, func() {
			if !attack || s.position != parent.Header.Position.NextRound() {
				return
			}
			if block := s.certifiedChild(parent, beacon.FirstRank, s.turn()); block != nil {
				s.show(block, core.Fetched, [][]*node{s.honest[:4], s.honest[4:]}[s.turn()%2]...)
			}
		})
		s.run(40)
		vanish(false)
		if s.heal() >= LivenessMs {
			t.Errorf("finality stopped, with every honest node online:\n%s", s.status())
		}
	})
}

// A relay hands a round from one hostile rank to the next. It doubles each as soon as one node has voted for its block.
type relay struct {
	*siege

	// allAtOnce shows every node a block for each of the attacker's ranks. Otherwise the victim is shown one
	// after another, for the ranks before the first honest one, the worst first.
	allAtOnce bool
	parent    *beacon.Block
	ranks     []beacon.Rank // Those that are yet to be shown.
	shown     []*beacon.Block
}

func (r *relay) begin(parent *beacon.Block) {
	r.parent, r.shown, r.ranks = parent, nil, nil
	leading := beacon.Rank(r.leadingRanks(parent))
	for rank := leading; rank > 0; rank-- {
		r.ranks = append(r.ranks, rank)
	}
	for rank := leading + 1; r.allAtOnce && leading > 0 && rank <= beacon.Ranks; rank++ {
		r.ranks = append(r.ranks, rank)
	}
}

func (r *relay) block(rank beacon.Rank) (made *beacon.Block) {
	for turn := r.parent.Header.Turn() + openerGap; made == nil && turn < r.turn()+2*beacon.TurnsPerSlot; turn++ {
		made = r.certifiedChild(r.parent, rank, turn)
	}
	return made
}

func (r *relay) doubleIfVotedFor(first *beacon.Block) bool {
	if r.audit.backers[first.Header.Hash()].Count() == 0 {
		return false
	}
	if second := r.block(first.Header.Rank); second != nil {
		for _, n := range r.honest {
			if !r.allAtOnce {
				n.receiveOffer(r.attacker, first)
			}
			n.receiveOffer(r.attacker, second)
		}
	}
	return true
}

// hold goes on until a block after the parent is final, or for three epochs, and returns how long nothing was.
func (r *relay) hold(parent *beacon.Block) (longestMs uint64) {
	r.longestMs = 0
	r.begin(parent)
	r.runUntil(r.nowMs+LivenessMs+slotMs, func() bool {
		if head := r.head(r.victim); r.parent.Header.Position.Less(head.Header.Position) && head.Header.Position.Less(r.victim.core.Status().Position) {
			r.begin(head)
		}
		r.shown = slices.DeleteFunc(r.shown, r.doubleIfVotedFor)
		for ; len(r.ranks) > 0 && (r.allAtOnce || len(r.shown) == 0); r.ranks = r.ranks[1:] {
			if first := r.block(r.ranks[0]); first != nil {
				r.shown = append(r.shown, first)
				if r.show(first, core.Fetched, r.victim); r.allAtOnce {
					r.show(first, core.Fetched, r.honest...)
				}
			}
		}
		return r.finalHeight > parent.Header.Height+3
	})
	r.wantLive()
	return r.longestMs
}

// This schedule gives the attacker twelve first ranks in a row.
func TestRanksThatAreDoubledInTurnDoNotRenewARoundsPatience(t *testing.T) {
	r := &relay{siege: newSiege(t, 2235, 3333), allAtOnce: true}
	if r.lookOnline(); r.hold(r.awaitRun(12)) > 12*2*slotMs {
		t.Error("want two slots a round at most")
	}
}

// This one gives it the first nine ranks of a round, as it has about six times a day.
func TestRanksThatAreDoubledInTurnDoNotRenewEachOthersWindows(t *testing.T) {
	r := &relay{siege: newSiege(t, 44, 3333)}
	if r.lookOnline(); r.hold(r.await(func(parent *beacon.Block) bool { return r.leadingRanks(parent) >= 9 })) > epochMs {
		t.Error("want an epoch at most")
	}
}
