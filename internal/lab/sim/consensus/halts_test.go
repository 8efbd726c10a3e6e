//go:build slow

package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// An attacker with 1% has three openers voted for, each by two of three groups, which is just short of a quorum. It
// then gives each group the notarization of the one that it lacks, and a dozen more forks. Each leaves the round, and must not
// delete the two that it voted for. In the control all groups are given the same notarization.
func TestANotarizedBlockOutlivesItsRound(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		const forks, later, executeMs = 68, 12, 130
		s := newSiege(t, seed, 100)
		groups := [][]*node{s.honest[:3], s.honest[3:5], s.honest[5:]}
		parent := s.await(func(*beacon.Block) bool { return true })
		blocks := s.rivals(parent, forks+6)
		worse, notarized, best := blocks[:forks], blocks[forks:forks+3], blocks[forks+3:]
		for i, block := range notarized {
			s.show(block, core.Fetched, slices.Concat(groups[(i+1)%3], groups[(i+2)%3])...)
			s.wait(executeMs)
		}
		for i, group := range groups {
			s.show(best[i], core.Fetched, group...) // So that none of the three is a head.
		}
		s.wait(executeMs)
		for _, block := range worse[later:] {
			s.show(block, core.Fetched, s.honest...)
		}
		for i, group := range groups {
			if !attack {
				i = 0
			}
			certificate := s.certificate(notarized[i])
			if certificate == nil {
				t.Fatal("too few voted, so this shows nothing")
			}
			for _, n := range group { // Up to 200 ms apart. No link between honest nodes is faster than 300.
				n.after(s.between(0, 200), func() {
					n.receiveVote(s.attacker, certificate)
					for _, block := range worse[:later] {
						s.show(block, core.Fetched, n)
					}
				})
			}
		}
		s.check(parent)
	})
}

// The victim is given the first rank's block and 64 forks while its engine has the honest backup's. From then on it is
// kept supplied with invalid fillers on its head, all for one slot. The control has those fillers, and no forks.
func TestAnHonestOpenerIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		const forks = 66
		s := newSiege(t, seed, 3333)
		var slot beacon.Slot
		parent := s.await(func(parent *beacon.Block) bool {
			slot = (parent.Header.Turn() + openerGap + 2*fillerGap - 1).Slot()
			return s.holder(parent, beacon.Duty{Slot: slot}) == s.attacker
		})
		blocks := s.rivals(parent, forks+1)
		first := blocks[forks]
		s.runUntil(s.nowMs+epochMs, func() bool {
			return s.audit.blocks[s.victim.core.Status().Wanted].Header.Position == first.Header.Position
		})
		s.show(first, core.Fetched, s.victim)
		for _, block := range blocks[:forks] {
			if attack {
				s.show(block, core.Fetched, s.victim)
			}
		}
		s.starve(first, slot)
		s.check(parent)
	})
}

// starve keeps the victim supplied with invalid fillers on an opener, all for one slot, for as long as its round lasts.
func (s *siege) starve(on *beacon.Block, slot beacon.Slot) {
	var waiting []*beacon.Block
	s.every(10, func() {
		waiting = slices.DeleteFunc(waiting, func(b *beacon.Block) bool {
			_, judged := s.victim.engine.verdicts[b.Header.Payload]
			return judged
		})
		for len(waiting) < 3 && s.turn().Slot() >= slot && s.position == on.Header.Position {
			waiting = append(waiting, s.make(on, 0, slot.FirstTurn(), form{Twice: true, Invalid: true}))
			s.show(waiting[len(waiting)-1], core.Fetched, s.victim)
		}
	})
}

// The first rank spoils itself at the victim with an invalid block. It then gives the victim one valid opener and the rest
// another, whose chain the victim must come to execute, though invalid fillers always beat its head. The control spoils nothing.
func TestASpoiledRanksOpenerThatTheRestFollowIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		var slot beacon.Slot
		parent := s.await(func(parent *beacon.Block) bool {
			slot = (parent.Header.Turn() + openerGap + 2*fillerGap - 1).Slot()
			return s.holder(parent, beacon.Duty{Slot: slot}) == s.attacker
		})
		blocks := s.rivals(parent, 2)
		if attack {
			invalid := s.make(parent, beacon.FirstRank, blocks[0].Header.Turn(), form{Twice: true, Invalid: true})
			invalid.Notarizations = blocks[0].Notarizations
			s.show(invalid, core.Fetched, s.victim)
			s.wait(130)
		}
		s.show(blocks[1], core.Fetched, s.victim)
		s.show(blocks[0], core.Fetched, s.honest[1:]...)
		s.starve(blocks[1], slot)
		s.check(parent)
	})
}

// With too little stake online for finality, the head should still grow, and not be undone at will. An attacker
// with 2% has a rank of the stalled round. In each of its slots it shows a new chain of two blocks from that round's start.
func TestAShortChainDoesNotUndoALongStall(t *testing.T) {
	s := newSiege(t, 1, 200)
	parent := s.await(func(*beacon.Block) bool { return true })
	s.show(s.rivals(parent, 1)[0], core.Fetched, s.honest...)
	for _, n := range s.honest[4:] {
		n.side = 1
	}
	var height, undone uint64
	var last beacon.Slot
	s.every(siegeTickMs, func() {
		now := s.head(s.victim).Header.Height
		height, undone = now, max(undone, height-min(height, now))
		if slot := s.turn().Slot(); slot != last && s.holder(parent, beacon.Duty{Slot: slot}) == s.attacker {
			last = slot
			if filler := s.make(s.rivals(parent, 1)[0], 0, slot.FirstTurn(), form{}); filler != nil {
				s.show(filler, core.Gossiped, s.honest...)
			}
		}
	})
	s.run(900)
	t.Logf("after half an hour the head is %d blocks past the finalized one; at most %d were undone at once", height-s.finalHeight+1, undone)
	if undone > epochSlots {
		t.Error("a chain of two blocks undid a long one")
	}
}

// An attacker with 1% has hosts with 66% vote for a block, and then for eight better ones, which
// is all that the signing record holds. It floods them with forks, and publishes the first block's notarization.
// The control has seven better ones.
func TestANotarizedBlockIsKeptByThoseWhoVotedForIt(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		const forks, executeMs = 70, 125
		s, better := newSiege(t, seed, 100), 7
		if attack {
			better++
		}
		parent := s.await(func(*beacon.Block) bool { return true })
		blocks, voters := s.rivals(parent, forks+1+better), s.honest[3:]
		s.show(blocks[forks], core.Fetched, voters...)
		s.runUntil(s.nowMs+slotMs, func() bool { return s.certificate(blocks[forks]) != nil })
		for _, block := range blocks[forks+1:] {
			s.show(block, core.Fetched, voters...)
			s.wait(executeMs)
		}
		for _, block := range blocks[:forks] {
			s.show(block, core.Fetched, voters...)
		}
		certificate := s.certificate(blocks[forks])
		if certificate == nil {
			t.Fatal("too few voted, so this shows nothing")
		}
		for _, n := range s.honest {
			n.receiveVote(s.attacker, certificate)
		}
		s.check(parent)
	})
}

// The attacker leaves a round's leading ranks unused, and gossips one valid filler just before the first honest rank is
// due. Each is a new head, and must not begin the windows again. Fillers of 8,192 transfers double the windows, so
// that fewer ranks would do. The control has no fillers.
func TestFillersDoNotKeepARoundFromOpening(t *testing.T) {
	const marginMs, windowMs = 900, slotMs / 2 // The margin is for the spread of the links, execution, and a turn.
	for name, c := range map[string]struct {
		seed, ranks, windows uint64
		odd                  form
	}{
		"control": {seed: 20, ranks: 4},
		"empty":   {seed: 29, ranks: 7, windows: 1},
		"large":   {seed: 20, ranks: 4, windows: 2, odd: form{Large: true}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, c.seed, 3333)
			s.lookOnline()
			var firstMs, gapMs uint64
			parent := s.await(func(parent *beacon.Block) bool {
				ranks := uint64(s.leadingRanks(parent))
				firstMs, gapMs = ranks*windowMs-2*marginMs, c.windows*ranks*windowMs-marginMs
				return ranks >= c.ranks && (c.windows == 0 || s.hasSlotsFor(parent, firstMs, gapMs))
			})
			tip := parent
			var drip func()
			drip = func() {
				if tip = s.filler(tip, c.odd); tip != nil && s.head(s.victim).Header.Position == parent.Header.Position {
					s.attacker.spreadBlock(tip)
					s.after(gapMs, drip)
				}
			}
			if c.windows > 0 {
				s.after(firstMs, drip)
			}
			s.check(parent)
		})
	}
}

// hasSlotsFor reports whether the schedule lets the attacker make fillers on a block at a steady pace, for four epochs.
func (s *siege) hasSlotsFor(parent *beacon.Block, firstMs, gapMs uint64) bool {
	slot := (parent.Header.Turn() + 2*fillerGap - 1).Slot()
	for afterMs := firstMs; afterMs < 4*epochMs; afterMs, slot = afterMs+gapMs, slot+1 {
		for s.holder(parent, beacon.Duty{Slot: slot}) != s.attacker {
			slot++
		}
		if slot > s.clock().SlotAt(s.nowMs+afterMs) {
			return false
		}
	}
	return true
}

// The victim is given the first rank's block, and the others a filler, on which their backup then builds. The victim also
// fetches 48 forks a second, the same 140 over and over. They push the filler and the backup's chain out of its tree.
// When it fetches those again, the windows on the filler must not begin again. The control has no forks.
func TestForksDoNotKeepABackupFromFallingDue(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		s.lookOnline()
		for range 3 {
			parent := s.await(func(parent *beacon.Block) bool {
				return s.leadingRanks(parent) >= 4 && s.holder(parent, beacon.Duty{Slot: (parent.Header.Turn() + 2*fillerGap - 1).Slot()}) == s.attacker
			})
			s.show(s.rivals(parent, 1)[0], core.Fetched, s.victim)
			var filler *beacon.Block
			s.every(siegeTickMs, func() {
				if parent.Header.Position.NextRound().Less(s.position) {
					return
				}
				if filler == nil {
					if filler = s.filler(parent, form{}); filler != nil {
						s.attacker.spreadBlock(filler)
					}
				}
				if attack {
					s.flood(parent, s.victim)
				}
			})
			if s.check(parent); t.Failed() {
				return
			}
		}
	})
}

func TestABlockShownToOneNodeHoldsItsRoundOnlyUntilAFillerOnOtherSchedules(t *testing.T) {
	for seed := uint64(2); seed <= 20; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { playWhisper(t, seed) })
	}
}

// The two sides of a cut have voted for different openers. Once the round has stopped settling, every node is kept supplied
// with invalid chains that are longer than an honest filler would make its head. No head grows unless those wait their turn.
func TestInvalidFillersDoNotKeepASplitVoteFromEndingAfterACut(t *testing.T) {
	const seed = 3 // Its schedule lets the attacker get ahead on both sides.
	for name, attack := range map[string]bool{"control": false, "attack": true} {
		t.Run(name, func(t *testing.T) {
			s := newSiege(t, seed, 3333)
			parent := s.await(func(*beacon.Block) bool { return true })
			for i, n := range s.honest {
				n.side = i % 2
			}
			for i, opener := range s.rivals(parent, 2) {
				for _, n := range s.honest {
					if n.side == i {
						s.show(opener, core.Fetched, n)
					}
				}
			}
			s.wait(20 * slotMs)
			for _, n := range s.honest {
				if attack {
					s.outrun(n)
				}
			}
			s.wait(40 * slotMs)
			s.reconnect()
			s.finalMs, s.longestMs = s.nowMs, 0
			s.runUntil(s.nowMs+LivenessMs+slotMs, func() bool { return s.finalHeight > parent.Header.Height+1 })
			s.wantLive()
		})
	}
}

// outrun keeps a node supplied with chains of two to six fillers on its head, each of which begins with an invalid one.
func (s *siege) outrun(n *node) {
	var waiting []*beacon.Block
	position := s.position
	s.every(10, func() {
		waiting = slices.DeleteFunc(waiting, func(b *beacon.Block) bool {
			_, judged := n.engine.verdicts[b.Header.Payload]
			return judged || b.Header.Parent != n.choice.Head.Hash
		})
		for len(waiting) < 3 && s.position == position {
			chain := []*beacon.Block{s.head(n)}
			var slots []beacon.Slot
			for slot := (chain[0].Header.Turn() + 2*fillerGap - 1).Slot(); slot <= s.turn().Slot() && len(slots) < 6; slot++ {
				if s.holder(chain[0], beacon.Duty{Slot: slot}) == s.attacker {
					slots = append(slots, slot)
				}
			}
			if len(slots) < 2 {
				return
			}
			for i, slot := range slots {
				chain = append(chain, s.make(chain[i], 0, slot.FirstTurn(), form{Twice: true, Invalid: i == 0}))
			}
			waiting = append(waiting, chain[1])
			s.show(chain[len(slots)], core.Fetched, n)
		}
	})
}

// Backups give way to a first rank's invalid openers for three slots. If theirs then had to wait for three more, while
// suspects had the engine, such a round would take 15 s or more, and a run of six would outlast the promise.
func TestInvalidOpenersDoNotHoldARoundOnceItsBackupsHaveCome(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		parent := s.await(func(parent *beacon.Block) bool { return s.leadingRanks(parent) == 1 })
		position := parent.Header.Position.NextRound()
		if attack {
			s.spoilRound(parent, s.honest...)
		}
		if !s.runUntil(s.nowMs+5*slotMs, func() bool { return position.Less(s.position) }) {
			t.Errorf("seed %d: the round lasts over five slots:\n%s", seed, s.status())
		}
		s.wantLive()
	})
}

// spoilRound keeps some nodes supplied with the first rank's invalid openers on a block, until that node has left their round.
func (s *siege) spoilRound(parent *beacon.Block, to ...*node) {
	position, certificate := parent.Header.Position.NextRound(), s.certificate(s.opener(parent))
	for _, n := range to {
		var waiting []*beacon.Block
		var supply func()
		supply = func() {
			waiting = slices.DeleteFunc(waiting, func(b *beacon.Block) bool {
				_, judged := n.engine.verdicts[b.Header.Payload]
				return judged
			})
			for len(waiting) < 3 {
				block := s.make(parent, beacon.FirstRank, parent.Header.Turn()+openerGap, form{Twice: true, Invalid: true})
				if block == nil {
					return
				}
				block.Notarizations, waiting = []beacon.Vote{*certificate}, append(waiting, block)
				s.show(block, core.Fetched, n)
			}
			if !position.Less(n.core.Status().Position) {
				s.after(10, supply)
			}
		}
		s.after(10, supply)
	}
}

// spoilRounds does that in every round whose first rank is the attacker's.
func (s *siege) spoilRounds(to ...*node) {
	var last beacon.Position
	s.every(siegeTickMs, func() {
		if parent := s.head(s.victim); last.Less(parent.Header.Position) && s.certificate(s.opener(parent)) != nil {
			last = parent.Header.Position
			s.spoilRound(parent, to...)
		}
	})
}

// In each of twelve rounds in a row the victim is given a valid opener, and the rest invalid ones. If their backups
// gave way to those, each round would take 12 s. The chances in docs/known-issues.md are for rounds of 9 s.
func TestInvalidOpenersMakeARunOfHostileRoundsNoLonger(t *testing.T) {
	const rounds, roundMs = 12, 9000
	s := newSiege(t, 2240, 3333)
	s.lookOnline()
	parent := s.awaitRun(rounds)
	s.spoilRounds(s.honest[1:]...)
	for _, h := range worstHabits() {
		s.follow(h)
	}
	s.runUntil(s.nowMs+600_000, func() bool { return s.position.Round > parent.Header.Position.Round+rounds && s.finalMs > s.positionMs })
	if t.Logf("nothing became final for %d ms", s.longestMs); s.audit.broken != nil || s.longestMs > rounds*roundMs || s.longestMs < epochMs {
		t.Errorf("want an attack that works, with rounds of 9 s at most: %v", s.audit.broken)
	}
}

// The victim has only an invalid opener of the first rank's, and then the valid one that the rest follow. Fillers of the
// round before are never suspect, and invalid ones always beat its head, so only relenting gets that opener executed.
func TestFillersOfTheLastRoundDoNotStarveASpoiledRanksOpener(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		var slot beacon.Slot
		parent := s.await(func(parent *beacon.Block) bool {
			slot = (parent.Header.Turn() + 2*fillerGap - 1).Slot()
			return s.holder(parent, beacon.Duty{Slot: slot}) == s.attacker && slot.FirstTurn() <= s.turn()+fillerGap
		})
		valid := s.rivals(parent, 1)[0]
		if attack {
			invalid := s.make(parent, beacon.FirstRank, valid.Header.Turn(), form{Twice: true, Invalid: true})
			invalid.Notarizations = valid.Notarizations
			s.show(invalid, core.Fetched, s.victim)
		}
		s.show(valid, core.Fetched, s.honest[1:]...)
		var waiting []*beacon.Block
		s.every(10, func() {
			waiting = slices.DeleteFunc(waiting, func(b *beacon.Block) bool {
				_, judged := s.victim.engine.verdicts[b.Header.Payload]
				return judged
			})
			for len(waiting) < 3 && s.turn().Slot() >= slot && s.position == valid.Header.Position {
				waiting = append(waiting, s.make(parent, 0, slot.FirstTurn(), form{Twice: true, Invalid: true}))
				s.show(waiting[len(waiting)-1], core.Fetched, s.victim)
			}
		})
		s.check(parent)
	})
}

// The rest follow a spoiled rank's opener, whose chain must wait its turn at the victim behind older invalid fillers. The victim
// also fetches 48 forks a second. Those push that chain out of its tree, and it comes back as the youngest.
// The control has no forks.
func TestASuspectChainThatForksPushOutIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		var slot beacon.Slot
		parent := s.await(func(parent *beacon.Block) bool {
			slot = (parent.Header.Turn() + openerGap + 2*fillerGap - 1).Slot()
			return s.holder(parent, beacon.Duty{Slot: slot}) == s.attacker
		})
		blocks := s.rivals(parent, 2)
		invalid := s.make(parent, beacon.FirstRank, blocks[0].Header.Turn(), form{Twice: true, Invalid: true})
		invalid.Notarizations = blocks[0].Notarizations
		s.show(invalid, core.Fetched, s.victim)
		s.wait(130)
		s.show(blocks[1], core.Fetched, s.victim)
		s.show(blocks[0], core.Fetched, s.honest[1:]...)
		s.victim.engine.lagMs = 400 // As for full blocks.
		var waiting []*beacon.Block
		held := func(b *beacon.Block) bool { _, saved := s.victim.disk.blocks[b.Header.Hash()]; return saved }
		s.every(10, func() {
			if s.turn().Slot() < slot || s.position != blocks[1].Header.Position {
				return
			}
			waiting = slices.DeleteFunc(waiting, func(b *beacon.Block) bool {
				_, judged := s.victim.engine.verdicts[b.Header.Payload]
				return judged || !held(b)
			})
			for len(waiting) < 4 {
				waiting = append(waiting, s.make(blocks[1], 0, slot.FirstTurn(), form{Twice: true, Invalid: true}))
				s.show(waiting[len(waiting)-1], core.Fetched, s.victim)
			}
		})
		s.every(siegeTickMs, func() {
			for i := 0; attack && i < 6 && held(blocks[0]) && s.position == blocks[1].Header.Position; i++ {
				s.show(s.make(parent, beacon.FirstRank, blocks[1].Header.Turn()+1, form{Twice: true}), core.Fetched, s.victim)
			}
		})
		s.check(parent)
	})
}
