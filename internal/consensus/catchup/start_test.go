package catchup_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

// Nobody shows these nodes a finalization, as after a blackout. They must come to take transfers all the same.
func TestANodeThatStartsWithOldBlocksSeemsFarBehindUntilItsSurveyEnds(t *testing.T) {
	for slotsAgo, want := range map[uint64]bool{0: false, 5000: true} {
		p2ptest.SoleBubble(t, func(t *testing.T) {
			w := &world{T: t, Network: consensustest.NewNetwork(t, slotsAgo)}
			c := w.join(consensustest.NewStore(t), nil)
			if got := c.syncer.SeemsFarBehind(); got != want || c.syncer.FarBehind() {
				t.Errorf("with a block of %d slots ago it seems far behind: %t, and is: %t", slotsAgo, got, c.syncer.FarBehind())
			}
			p2ptest.Await(t, "the guess is given up", func() bool { return !c.syncer.SeemsFarBehind() })
		})
	}
}
