package revisions

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/larchmont-pay/larchmont/internal/lab/race"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

func signed(sequence uint64, section network.Handoff, earlier ...ledger.Work) *network.Revision {
	file := &network.File{Sequence: sequence, Signers: networktest.Signers(1, 0), Handoff: &section}
	for _, threshold := range earlier {
		file.AddEarlierPlan(network.Plan{Threshold: threshold})
	}
	return networktest.SignedBy(file, 0).Revision()
}

func TestAGenesisIsReplacedOnlyIfItHadNoPlanOrHasBeenDesertedForAWithdrawalDelay(t *testing.T) {
	const delay = 21 * 24 * time.Hour
	old := networktest.Beacon(0, 1)
	left, back, day := network.Handoff{Beacon: old, Deserted: true}, network.Handoff{Beacon: old}, network.Handoff{Beacon: old, Threshold: 5}
	next := network.Handoff{Beacon: networktest.Beacon(0, 1), Replaces: new(old.AsReplaced())}
	next.Beacon.DepositBlock = ledger.Ref{Height: 1, Hash: [32]byte{1}}
	type (
		heard   struct{ *network.Revision }
		damaged string
	)
	for name, c := range map[string]struct {
		story []any // Files that are installed or heard, and waits, with a restart after each.
		taken bool
	}{
		"no plan":                     {[]any{signed(2, left)}, true},
		"no plan, and not deserted":   {[]any{signed(2, back), delay}, false},
		"a newcomer":                  {[]any{signed(1, network.Handoff{}), heard{signed(2, day)}}, true},
		"a whole delay":               {[]any{signed(1, day), signed(2, left, 5), delay}, true},
		"a moment less":               {[]any{signed(1, day), delay, signed(2, left, 5), delay - time.Second}, false},
		"two deserted files":          {[]any{signed(2, left, 5), delay / 2, signed(3, left, 5), delay / 2}, true},
		"a plan that is only listed":  {[]any{signed(2, left, 5)}, false},
		"a plan that is not listed":   {[]any{signed(2, left), heard{signed(1, day)}}, false},
		"they came back in between":   {[]any{signed(2, left, 5), delay, signed(3, back, 5), signed(4, left, 5)}, false},
		"a later plan is only heard":  {[]any{signed(2, left, 5), delay, heard{signed(3, day)}, delay}, false},
		"a later plan was missed":     {[]any{signed(2, left, 5), delay, signed(4, left, 5, 6)}, false},
		"and then a delay has passed": {[]any{signed(2, left, 5), delay, signed(4, left, 5, 6), delay}, true},
		"the record is damaged":       {[]any{signed(2, left, 5), delay, damaged(`{"plans":[{"threshold":"5"}]}`)}, false},
	} {
		race.Bubble(t, func(t *testing.T) {
			dir := home.Home(t.TempDir())
			var s *Store
			for _, step := range c.story {
				switch step := step.(type) {
				case *network.Revision:
					s = open(t, dir, step)
				case heard:
					open(t, dir, s.Installed(), step.Revision)
				case time.Duration:
					time.Sleep(step)
				case damaged:
					if err := os.WriteFile(path(dir, desertionName), []byte(step), 0o600); err != nil {
						t.Fatal(err)
					}
				}
				s = open(t, dir, s.Installed())
			}
			planned := next
			planned.Threshold = 9
			s = open(t, dir, s.Installed(), signed(9, planned))
			if err := s.CheckInstall(signed(8, next)); (err == nil) != c.taken {
				t.Errorf("%s: %v", name, err)
			}
			// An old plan must not end mining for the new validators, nor may the old genesis return.
			s = open(t, dir, signed(8, next))
			if plans := s.Plans(); !slices.Equal(plans, []network.Plan{planned.Plan()}) || s.CheckInstall(signed(10, back)) == nil {
				t.Errorf("%s: the plans are then %v, or the old genesis is taken", name, plans)
			}
		})
	}
}

func TestAGenesisIsDrawnAgainOnlyByANodeThatKnowsOfNoPlanAndHasMissedNoDrawing(t *testing.T) {
	drawn := func(old *network.Handoff, height uint64) network.Handoff {
		genesis := &network.Beacon{DepositBlock: ledger.Ref{Height: height}, Validators: []network.Validator{{Stake: 7}}}
		if old == nil {
			return network.Handoff{Beacon: genesis}
		}
		genesis.TimeMs = old.Beacon.TimeMs + 1
		return network.Handoff{Beacon: genesis, Replaces: new(old.AsRedrawn())}
	}
	first := drawn(nil, 5)
	second, day := drawn(&first, 5), network.Handoff{Beacon: first.Beacon, Threshold: 5}
	planned, greedy := second, drawn(&first, 6)
	planned.Threshold = 9
	greedy.Replaces.Redrawn++
	for name, c := range map[string]struct {
		kept  []*network.Revision // The first is installed.
		next  network.Handoff
		taken bool
	}{
		"no plan":                           {[]*network.Revision{signed(2, first)}, second, true},
		"a later file, with its own plan":   {[]*network.Revision{signed(2, first), signed(7, planned)}, planned, true},
		"a third drawing":                   {[]*network.Revision{signed(3, second)}, drawn(&second, 6), true},
		"the second was missed":             {[]*network.Revision{signed(2, first)}, drawn(&second, 6), false},
		"an earlier deposit block":          {[]*network.Revision{signed(2, first)}, drawn(&first, 4), false},
		"a choice among later deposits":     {[]*network.Revision{signed(2, first)}, greedy, false},
		"a plan is installed":               {[]*network.Revision{signed(2, day)}, second, false},
		"a plan was called off":             {[]*network.Revision{signed(3, first, 5)}, second, false},
		"a plan is only heard":              {[]*network.Revision{signed(2, first), signed(3, day)}, second, false},
		"a plan is heard, and numbered low": {[]*network.Revision{signed(2, first), signed(1, day)}, second, false},
		"back to the first":                 {[]*network.Revision{signed(3, second)}, first, false},
	} {
		s := open(t, home.Home(t.TempDir()), c.kept[0], c.kept[1:]...)
		if err := s.CheckInstall(signed(8, c.next)); (err == nil) != c.taken {
			t.Errorf("%s: %v", name, err)
		}
	}
}
