package planner

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/peers"
	"github.com/larchmont-pay/larchmont/internal/platform/fetch"
)

func TestAPeerThatIsCatchingUpIsLikelyToHaveOnlyWhatItClaimed(t *testing.T) {
	for _, c := range []struct {
		vouches bool
		from    uint64
		want    fetch.Odds
	}{
		{false, 2, fetch.Likely}, {false, 3, fetch.Unlikely},
		{true, 2 + staleBlocks, fetch.Likely}, {true, 3 + staleBlocks, fetch.Unlikely},
	} {
		p := plannerOf(peers.Status{HeadHeight: 2, FinalizedHeight: 2, Vouches: c.vouches}, "chosen")
		if got := p.Sources(NewFinalPull(farBehind(50)), Order{From: c.from, Count: 1}); len(got) != 1 || got[0].Odds != c.want {
			t.Errorf("%+v: the sources are %+v", c, got)
		}
	}
}
