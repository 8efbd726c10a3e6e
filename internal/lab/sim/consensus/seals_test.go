package consensus

import "testing"

// Votes take less time here than most seals, so the audit would see a block that was final first. The slow validator never
// notarizes, and finalizes with no seal of its own.
func TestNoBlockIsFinalBeforeAnHonestEngineHasSealedIt(t *testing.T) {
	c := equalCast(7)
	c.hosts[0] = crowder
	s := newNearStage(t, c)
	s.sealsLate, s.nodes[1].engine.lagMs = true, 150
	s.run(epochSlots)
	s.attacking = true
	before := len(s.audit.chain)
	if s.run(epochSlots); len(s.audit.chain)-before < 4*epochSlots {
		t.Errorf("%d blocks became final in %d slots", len(s.audit.chain)-before, epochSlots)
	}
}
