package planner_test

import (
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestBlocksThatAreStillBeingFetchedCountTowardsABacklog(t *testing.T) {
	for name, c := range map[string]struct {
		final, more int
		unfetched   uint64
		slow        bool
		want        string
	}{
		"an engine that keeps up checks all": {3, 0, 0, false, "offer 3 to 5 final=false"},
		"the first block of a gap":           {1, 0, 40, false, "offer 3 to 3 final=true"},
		"only what a finalization covers":    {1, 2, 40, false, "offer 3 to 3 final=true"},
		"a gap makes no block final":         {0, 2, 40, false, "offer 3 to 4 final=false"},
		"a backlog that is all in the store": {4, 1, 0, false, "offer 3 to 6 final=true"},
		"a slow engine":                      {1, 1, 0, true, "offer 3 to 3 final=true"},
	} {
		s := &stage{Chain: consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))}
		held := s.GrowFinal(2).Tip()
		s.planner = planner.New(s.Store, s.Settings)
		s.planner.Step(0)
		s.planner.Step(0, planner.Compared{Theirs: s.Settings}, planner.Choice{Head: held.Header.Hash(), FinalizedHeight: 2})
		s.planner.Step(0, planner.Judged{Statuses: []engineapi.PayloadStatus{{Verdict: ledger.Valid}}})
		s.planner.Step(0, planner.Delivered{})

		if c.final > 0 {
			s.GrowFinal(c.final)
		}
		tip := s.Grow(c.more).Tip().Header.Hash()
		actions, _ := s.planner.Step(0, planner.Choice{Head: tip, FinalizedHeight: s.Store.FinalizedHeight(), Unfetched: c.unfetched, SlowEngine: c.slow})
		if got := s.describe(actions[0]); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}
