//go:build slow

package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// An attacker has the blocks of three ranks voted for, each by two of three groups, which is a quorum only with its own votes. It
// then gives each group the notarization of the one that it lacks, and a dozen more forks. Each leaves the round, and must not
// delete the two that it voted for. In the control all groups are given the same notarization.
func TestANotarizedBlockOutlivesItsRound(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		const forks, later, executeMs = 68, 12, 130
		s := newSiege(t, seed, 3333)
		s.lookOnline()
		groups := [][]*node{s.honest[:3], s.honest[3:5], s.honest[5:]}
		var parent *beacon.Block
		var notarized, worse []*beacon.Block
		unvoted := func(block *beacon.Block) bool { return s.certificate(block) == nil }
		// In about one round of six too few vote for one of the three, and the attacker waits for its next chance.
		for tries := 0; tries == 0 || tries < 4 && slices.ContainsFunc(notarized, unvoted); tries++ {
			if tries > 0 {
				s.check(parent)
			}
			parent = s.await(func(parent *beacon.Block) bool { return s.leadingRanks(parent) >= 5 })
			notarized = slices.Concat(s.rivalsOf(parent, 4, 1), s.rivalsOf(parent, 3, 1), s.rivalsOf(parent, 2, 1))
			worse = s.rivalsOf(parent, 5, forks)
			best := s.rivals(parent, 3)
			s.wait(4 * slotMs / 2) // Until the fourth rank is due everywhere.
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
// kept supplied with invalid blocks of that rank. The control has those, and no forks.
func TestAnHonestOpenerIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		const forks = 66
		s := newSiege(t, seed, 3333)
		parent := s.await(anyBlock)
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
		s.spoilRound(parent, s.victim)
		s.check(parent)
	})
}

// The first rank spoils itself at the victim with an invalid block. It then gives the victim one valid opener and the rest
// another, which the victim must come to execute if it is notarized, though invalid ones keep coming. The control spoils nothing.
func TestASpoiledRanksOpenerThatTheRestFollowIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		parent := s.await(anyBlock)
		blocks := s.rivals(parent, 2)
		if attack {
			invalid := s.make(parent, beacon.FirstRank, blocks[0].Header.Turn(), form{Twice: true, Invalid: true})
			invalid.Notarizations = blocks[0].Notarizations
			s.show(invalid, core.Fetched, s.victim)
			s.wait(130)
		}
		s.show(blocks[1], core.Fetched, s.victim)
		s.show(blocks[0], core.Fetched, s.honest[1:]...)
		s.spoilRound(parent, s.victim)
		s.check(parent)
	})
}

// An attacker with 1% has hosts with 66% vote for a block, and then for eight better ones or more, which is all that the signing
// record holds. Its rank is doubled, so that takes a lap in which no other makes a block. It floods them with forks, and
// publishes the first block's notarization.
func TestANotarizedBlockIsKeptByThoseWhoVotedForIt(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		const forks = 70
		s, better := newSiege(t, seed, 100), 8
		s.lookOnline()
		parent := s.await(anyBlock)
		blocks, voters := s.rivals(parent, forks+1), s.honest[3:]
		for i, n := range s.honest {
			n.side, n.engine.buildLagMs = min(i/3, 1), yearMs
		}
		s.show(blocks[forks], core.Fetched, voters...)
		s.runUntil(s.nowMs+slotMs, func() bool { return s.certificate(blocks[forks]) != nil })
		for untilMs := s.nowMs + 4*epochMs; better > 0 && s.nowMs < untilMs; {
			block := s.make(parent, beacon.FirstRank, s.turn(), form{Twice: true})
			block.Notarizations = blocks[forks].Notarizations
			s.show(block, core.Fetched, voters...)
			if s.wait(slotMs / 2); s.audit.backers[block.Header.Hash()].Count() == len(voters) {
				better--
			}
		}
		for _, block := range blocks[:forks] {
			s.show(block, core.Fetched, voters...)
		}
		certificate := s.certificate(blocks[forks])
		if certificate == nil || better > 0 {
			t.Fatalf("too few voted, so this shows nothing: %v", s.audit.broken)
		}
		s.build()
		s.reconnect()
		s.finalMs, s.longestMs = s.nowMs, 0
		for _, n := range s.honest {
			n.receiveVote(s.attacker, certificate)
		}
		s.check(parent)
	}
}

// The attacker leaves a round's leading ranks unused. The victim fetches 48 forks a second, the same 140 over and over, which
// push the honest backup's block out of its tree. When it fetches that again, the windows must not begin again. The control has no forks.
func TestForksDoNotKeepABackupFromFallingDue(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		s.lookOnline()
		for range 3 {
			parent := s.await(func(parent *beacon.Block) bool {
				return s.leadingRanks(parent) >= 4
			})
			s.every(siegeTickMs, func() {
				if parent.Header.Position.NextRound().Less(s.position) {
					return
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

func TestABlockShownToOneNodeIsOfferedToTheRestOnOtherSchedules(t *testing.T) {
	for seed := uint64(2); seed <= 20; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { playWhisper(t, seed) })
	}
}

// Backups give way to a first rank's invalid openers for three slots. If theirs then had to wait for three more, while
// those had the engine, such a round would take 15 s or more, and a run of six would outlast the promise.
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
	position, certificate := parent.Header.Position.NextRound(), s.certificate(parent)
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
		if parent := s.head(s.victim); last.Less(parent.Header.Position) && s.certificate(parent) != nil {
			last = parent.Header.Position
			s.spoilRound(parent, to...)
		}
	})
}

// In each of twelve rounds in a row the victim is given a valid opener, and the rest invalid ones. If their backups
// gave way to those, each round would take 12 s. The chances in docs/limits.md are for rounds of 7.3 s.
func TestInvalidOpenersMakeARunOfHostileRoundsNoLonger(t *testing.T) {
	const rounds, roundMs = 12, 7300
	s := newSiege(t, 2235, 3333)
	s.lookOnline()
	parent := s.awaitRun(rounds)
	s.spoilRounds(s.honest[1:]...)
	for _, h := range besieging() {
		s.follow(h)
	}
	s.runUntil(s.nowMs+600_000, func() bool { return s.position.Round > parent.Header.Position.Round+rounds && s.finalMs > s.positionMs })
	spoiled := map[beacon.Position]bool{}
	for _, block := range s.audit.blocks {
		if s.ledger.corrupt[block.Header.Payload] {
			spoiled[block.Header.Position] = true
		}
	}
	if t.Logf("nothing became final for %d ms, in %d spoiled rounds", s.longestMs, len(spoiled)); s.audit.broken != nil || s.longestMs > rounds*roundMs || len(spoiled) < rounds {
		t.Errorf("want every round spoiled, and rounds of 7.3 s at most: %v", s.audit.broken)
	}
}

// The rest follow a spoiled rank's opener, which must wait its turn at the victim behind invalid ones. The victim
// also fetches 48 forks a second. Those push that block out of its tree, and it comes back as the youngest.
// The control has no forks.
func TestASpoiledRanksOpenerThatForksPushOutIsExecutedInTheEnd(t *testing.T) {
	withControl(t, func(t *testing.T, seed uint64, attack bool) {
		s := newSiege(t, seed, 3333)
		parent := s.await(anyBlock)
		blocks := s.rivals(parent, 2)
		invalid := s.make(parent, beacon.FirstRank, blocks[0].Header.Turn(), form{Twice: true, Invalid: true})
		invalid.Notarizations = blocks[0].Notarizations
		s.show(invalid, core.Fetched, s.victim)
		s.wait(130)
		s.show(blocks[1], core.Fetched, s.victim)
		s.show(blocks[0], core.Fetched, s.honest[1:]...)
		s.victim.engine.lagMs = 400 // As for full blocks.
		s.spoilRound(parent, s.victim)
		held := func(b *beacon.Block) bool { _, saved := s.victim.disk.blocks[b.Header.Hash()]; return saved }
		s.every(siegeTickMs, func() {
			for i := 0; attack && i < 6 && held(blocks[0]) && s.position == blocks[1].Header.Position; i++ {
				s.show(s.make(parent, beacon.FirstRank, blocks[1].Header.Turn()+1, form{Twice: true}), core.Fetched, s.victim)
			}
		})
		s.check(parent)
	})
}
