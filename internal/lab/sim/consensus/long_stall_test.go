//go:build slow

package consensus

import (
	"fmt"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

// After five hours only every eighth slot has a filler. The two sides of the cut have voted for different openers.
// Fillers must be back in every slot once it heals. In the control the cut lasts a minute.
func TestFinalityReturnsAsSoonAfterFiveHoursOfASplitVoteAsAfterAMinute(t *testing.T) {
	for _, slots := range []uint64{30, 9000} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprint(slots, " slots, seed ", seed), func(t *testing.T) {
				s := newSiege(t, seed, 3333)
				parent := s.await(func(*beacon.Block) bool { return true })
				openers := s.rivals(parent, 2)
				for i, n := range s.honest {
					n.side = i % 2
					s.show(openers[i%2], core.Fetched, n)
				}
				s.run(slots)
				held := s.victim.core.Status().Blocks
				s.reconnect()
				s.finalMs, s.longestMs = s.nowMs, 0
				s.runUntil(s.nowMs+LivenessMs, func() bool { return s.finalHeight > parent.Header.Height+1 })
				if s.wantLive(); s.longestMs > epochMs {
					t.Errorf("finality took %d ms to return", s.longestMs)
				}
				shown := false
				for _, block := range s.audit.blocks {
					shown = shown || len(block.Body.Presence) > 0
				}
				if shown != (slots > 30) {
					t.Errorf("a filler had a here certificate: %v", shown)
				}
				if t.Logf("the node held %d blocks", held); held > 1600 {
					t.Error("a third of the slots would make 3,000, and of those that are allowed 1,400")
				}
			})
		}
	}
}
