package consensus

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/handoff"
)

// Two nodes of five have missed a postponement. Each side holds the other's choice of plan wrong, and neither is a quorum.
func TestRoundsGoOnWhileTheStakeIsSplitBetweenTwoPlans(t *testing.T) {
	s := newStage(t, equalCast(5))
	install := func(rule handoff.Rule) {
		for _, n := range s.nodes[2:] {
			n.crash()
			n.rule = rule
			n.engine = newEngine(n)
			n.start()
		}
	}
	install(handoff.Rule{Threshold: 10 * threshold})
	s.run(epochSlots)
	s.mine("A", "below", s.nowMs, s.nodes...)
	for epoch := range 6 {
		before := len(s.audit.chain)
		if s.run(epochSlots); len(s.audit.chain) == before || s.audit.broken != nil {
			t.Fatalf("nothing became final in epoch %d, or %v:\n%s", epoch, s.audit.broken, s.status())
		}
	}
	install(networkRule())
	s.run(epochSlots)
	s.wantSettledOn("A")
}
