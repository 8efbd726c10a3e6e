package consensus

import (
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// The attacker has just under a third of the stake and does not vote, so a quorum needs the victim, which is too small
// to have a rank. In a round whose first rank it leaves unused, the attacker gossips one block after another, of its later ranks.
// If each began the windows again, the honest backup's would never be due there. The control sends none.
func TestASeriesOfOpenersDoesNotKeepABackupFromFallingDue(t *testing.T) {
	for _, series := range []bool{false, true} {
		t.Run(fmt.Sprint("series=", series), func(t *testing.T) {
			stakes := []ledger.Amount{3333, 1, 2222, 2222, 2222}
			c := cast{hosts: make([]conduct, len(stakes))}
			for host, stake := range stakes {
				c.add(host, stake)
			}
			c.hosts[0] = usurper
			s := newStage(t, c)
			attacker, victim := s.nodes[0], s.nodes[1]
			s.mine("terminal", "below", s.nowMs, s.nodes...)
			s.run(epochSlots)
			s.attacking = true
			attacker.after(1, attacker.lookOnline) // As each slot begins, before the honest here votes are a quorum.

			var parent *beacon.Block
			if !s.runUntil(s.nowMs+16*epochMs, func() bool { parent = s.headBeforeRankOf(attacker, victim); return parent != nil }) {
				t.Fatal("the attacker had no chance, so this shows nothing")
			}
			if series {
				s.openAgainAndAgain(attacker, victim, parent, beacon.FirstRank)
			}
			s.run(3 * epochSlots)
			if victim.core.Status().Finalized.Header.Height <= parent.Header.Height {
				t.Errorf("nothing new is final after three epochs:\n%s", s.status())
			}
		})
	}
}

// headBeforeRankOf returns the victim's head, if that is notarized and the attacker has the next first rank, or else nil.
func (s *stage) headBeforeRankOf(attacker, victim *node) *beacon.Block {
	status, slot := victim.core.Status(), s.clock().SlotAt(s.nowMs)
	head := status.Head
	first := status.HeadState.Proposer(s.rules, beacon.Duty{Slot: slot, Position: status.Position, Rank: beacon.FirstRank})
	if status.Position != head.Position.NextRound() || status.Wanted != head.Hash() || first != attacker.keys[0] {
		return nil
	}
	return s.audit.blocks[head.Hash()]
}

// openAgainAndAgain gossips an opener every three turns, with each of the attacker's late ranks in rotation.
func (s *stage) openAgainAndAgain(attacker, victim *node, parent *beacon.Block, rank beacon.Rank) {
	const lastUsefulRank = 4 // A block of such a rank might come to be voted for.
	for range beacon.Ranks {
		rank = rank%beacon.Ranks + 1
		duty := beacon.Duty{Position: parent.Header.Position.NextRound(), Rank: rank}
		if rank <= lastUsefulRank {
			continue
		}
		if block := attacker.child(parent, duty, s.clock().TurnAt(s.nowMs)); block != nil {
			victim.receiveBlock(attacker, block, core.Gossiped)
			break
		}
	}
	s.after(3*slotMs/beacon.TurnsPerSlot, func() { s.openAgainAndAgain(attacker, victim, parent, rank) })
}
