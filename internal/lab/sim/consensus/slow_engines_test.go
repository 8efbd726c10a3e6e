package consensus

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// newNearStage is a loaded network with quick engines, on links of 5 to 40 ms.
func newNearStage(t *testing.T, c cast) *stage {
	t.Helper()
	c.quick = true
	s := newStage(t, c)
	s.weather, s.voteHops = weather{delayMinMs: 5, delayMaxMs: 40}, 1
	s.mine("A", "below", s.nowMs, s.nodes...)
	return s
}

// turnsOf plays some slots, and counts the rounds whose first rank was one of these nodes' by whether its block became final.
func (s *stage) turnsOf(nodes []*node, slots uint64) (kept, lost int) {
	theirs, from := map[beacon.Position]bool{}, len(s.audit.chain)
	for range slots * beacon.TurnsPerSlot * 2 {
		s.runUntil(s.nowMs+slotMs/beacon.TurnsPerSlot/2, nil)
		status := s.nodes[len(s.nodes)-1].core.Status()
		duty := beacon.Duty{Slot: s.clock().SlotAt(s.nowMs), Position: status.Position, Rank: beacon.FirstRank}
		first := status.HeadState.Proposer(s.rules, duty)
		theirs[duty.Position] = slices.ContainsFunc(nodes, func(n *node) bool { return slices.Contains(n.keys, first) })
	}
	s.run(0)
	for _, hash := range s.audit.chain[from:] {
		switch header := &s.audit.blocks[hash].Header; {
		case !theirs[header.Position]:
		case header.Rank == beacon.FirstRank:
			kept++
		default:
			lost++
		}
	}
	return kept, lost
}

// On quick links the quorum has notarized a block before a slower engine has executed it, so that engine's validator seldom
// or never notarizes. It keeps up all the same, and must not lose its turns, and their fees, to the others.
func TestAValidatorThatIsSlowerThanTheQuorumKeepsItsTurns(t *testing.T) {
	for _, c := range []struct {
		othersMs, lagMs uint64
		blocksPerSlot   int
	}{{0, 30, 6}, {0, 45, 6}, {0, 60, 6}, {0, 150, 6}, {70, 200, 2}} {
		s := newNearStage(t, equalCast(5))
		for _, n := range s.nodes {
			n.engine.lagMs = c.othersMs
		}
		s.nodes[0].engine.lagMs, s.nodes[0].engine.buildLagMs = c.lagMs, min(2*c.lagMs, 150)
		s.run(epochSlots)
		from := len(s.audit.chain)
		kept, lost := s.turnsOf(s.nodes[:1], epochSlots)
		if blocks := len(s.audit.chain) - from; kept == 0 || lost > 0 || blocks < c.blocksPerSlot*epochSlots {
			t.Errorf("%+v: it made %d of %d blocks, and lost %d turns", c, kept, blocks, lost)
		}
	}
}

// No node leaves a much longer gap than the rest, which must not keep them all from slowing down together.
func TestThePaceFallsWhenEveryEngineSlowsAndRisesAgain(t *testing.T) {
	s := newNearStage(t, equalCast(5))
	for _, c := range []struct{ lagMs, blocksMin, blocksMax int }{{0, 22, 24}, {70, 7, 9}, {0, 22, 24}} {
		for _, n := range s.nodes {
			n.engine.lagMs = uint64(c.lagMs)
		}
		s.run(epochSlots / 2)
		from := len(s.audit.chain)
		if s.run(3); len(s.audit.chain)-from < c.blocksMin || len(s.audit.chain)-from > c.blocksMax {
			t.Errorf("%d blocks in 6 s, want %+v", len(s.audit.chain)-from, c)
		}
	}
}

// When every engine is slow, honest backups wait for a slow proposer. A hostile one does not, and must gain nothing by that.
func TestABackupThatPublishesEarlyTakesNoTurnInABusyNetwork(t *testing.T) {
	c := equalCast(7)
	c.hosts[0], c.hosts[1] = crowder, crowder
	s := newNearStage(t, c)
	for _, n := range s.nodes[2:] {
		n.engine.lagMs, n.engine.buildLagMs = 550, 1500
	}
	s.run(epochSlots)
	s.attacking = true
	if kept, lost := s.turnsOf(s.nodes[2:], 4*epochSlots); kept < epochSlots || lost > 0 {
		t.Errorf("honest first ranks kept %d turns and lost %d", kept, lost)
	}
}

func TestABackupThatPublishesEarlyTakesNoTurnFromAValidatorThatOnlyFinalizes(t *testing.T) {
	c := equalCast(7)
	c.hosts[0] = crowder
	s := newNearStage(t, c)
	s.nodes[1].engine.lagMs, s.nodes[1].engine.buildLagMs = 100, 100
	s.run(epochSlots)
	s.attacking = true
	if kept, lost := s.turnsOf(s.nodes[1:2], 2*epochSlots); kept < epochSlots/2 || lost > 0 {
		t.Errorf("it kept %d turns and lost %d", kept, lost)
	}
}

// Such a validator still finalizes, as a slow one does, and so keeps a turn in which it can make no block.
func TestValidatorsWhoseEnginesAreDownCostNoMoreThanIfTheirHostsWere(t *testing.T) {
	blocksIf := func(fault func(*node)) int {
		s := newNearStage(t, equalCast(10))
		s.run(epochSlots / 2)
		for _, n := range s.nodes[:3] {
			fault(n)
		}
		s.run(epochSlots)
		from := len(s.audit.chain)
		s.run(epochSlots)
		return len(s.audit.chain) - from
	}
	hostsDown, enginesDown := blocksIf((*node).crash), blocksIf(func(n *node) { n.engine.failing = true })
	if 10*enginesDown < 9*hostsDown {
		t.Errorf("an epoch has %d blocks with three engines of ten down, and %d with their whole hosts down", enginesDown, hostsDown)
	}
}
