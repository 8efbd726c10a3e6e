package planner_test

import (
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/engineclient/planner"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// lagChanges plays 20 s in which a block becomes final each second, up to a stall. The engine answers every fork choice, and
// holds so many of those blocks. It returns the seconds in which [planner.Planner.Lags] changed.
func lagChanges(t *testing.T, stallsAt int, holds func(second int) int) (changes []int) {
	chain := consensustest.NewNetwork(t, 0).NewChain(t, consensustest.NewStore(t))
	p := planner.New(chain.Store, chain.Settings)
	for second := 1; second <= 20; second++ {
		if second <= stallsAt {
			chain.GrowFinal(1)
		}
		var status engineapi.ForkChoiceStatus
		if held := min(holds(second), len(chain.Blocks)); held > 0 {
			status.Finalized = chain.Blocks[held-1].Payload().Header.Ref()
		}
		head := chain.Blocks[len(chain.Blocks)-1].Header
		for events := []planner.Event{planner.Choice{Head: head.Hash(), FinalizedHeight: head.Height}}; len(events) > 0; {
			actions, _ := p.Step(uint64(second)*1000, events...)
			events = nil
			for _, action := range actions {
				switch a := action.(type) {
				case planner.Compare:
					events = append(events, planner.Compared{Theirs: chain.Settings})
				case planner.AskWorkBlock:
					events = append(events, planner.WorkBlock{Header: chain.Terminal})
				case planner.Offer:
					events = append(events, planner.Judged{Statuses: slices.Repeat([]engineapi.PayloadStatus{{Verdict: ledger.Valid}}, len(a.Stored))})
				case planner.Deliver:
					events = append(events, planner.Delivered{})
				case planner.Choose:
					status.Verdict = ledger.Valid
					events = append(events, planner.Chosen{Status: status})
				}
			}
		}
		if p.Lags() != (len(changes)%2 == 1) {
			changes = append(changes, second)
		}
	}
	return changes
}

func TestAnEngineLagsOnlyWhileItLacksWhatHasBeenFinalForSeconds(t *testing.T) {
	behind := func(blocks int) func(int) int { return func(second int) int { return second - blocks } }
	empty := func(from, until int) func(int) int {
		return func(second int) int {
			if from <= second && second < until {
				return 0
			}
			return second
		}
	}
	for name, c := range map[string]struct {
		stallsAt int
		holds    func(second int) int
		want     []int
	}{
		"it keeps up":                    {20, behind(0), nil},
		"it is always a block behind":    {20, behind(1), nil},
		"it is always two behind":        {20, behind(2), nil},
		"it is always five behind":       {20, behind(5), []int{5}},
		"it catches up in a stall":       {8, behind(5), []int{5, 13}},
		"it keeps up, in a stall":        {5, behind(0), nil},
		"it is empty for a moment":       {20, empty(8, 10), nil},
		"it is empty for a while":        {20, empty(8, 15), []int{12, 15}},
		"it loses its store in a stall":  {5, empty(8, 99), []int{12}},
		"it has never had a final block": {1, empty(0, 99), []int{5}},
	} {
		if got := lagChanges(t, c.stallsAt, c.holds); !slices.Equal(got, c.want) {
			t.Errorf("%s: it changed at %v s, and not %v", name, got, c.want)
		}
	}
}
