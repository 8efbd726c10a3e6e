package operator

import (
	"errors"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/revisions"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// stoppedHome has last run a file with a beacon genesis.
func stoppedHome(t *testing.T, threshold ledger.Work) (home.Home, *network.File, *revisions.Store) {
	dir, file := home.Home(t.TempDir()), networktest.Sign(&network.File{
		Genesis: network.Genesis{TimeMs: 1, Difficulty: 1, BlockTimeMs: 1000, MinFee: 1},
		Handoff: &network.Handoff{Beacon: networktest.Beacon(1, 3), Threshold: threshold},
	})
	kept, err := revisions.Open(dir)
	mustFor(t)(err, dir.WriteSettings(home.DefaultSettings()), home.WriteNetwork(dir.NetworkFile(), file), kept.SetInstalled(file.Revision()))
	return dir, file, kept
}

func revised(file *network.File, change func(next *network.File)) *network.File {
	next := file.Next()
	change(next)
	return networktest.SignedBy(next, 0)
}

func redraw(next *network.File) {
	genesis := *next.Beacon()
	genesis.TimeMs++
	next.Handoff = &network.Handoff{Beacon: &genesis, Replaces: new(next.Handoff.AsRedrawn())}
}

func plan(next *network.File)   { next.Handoff.Threshold = 900 }
func desert(next *network.File) { next.Handoff.Deserted, next.Handoff.Threshold = true, 0 }

func replace(next *network.File) {
	next.Handoff = &network.Handoff{Beacon: networktest.Beacon(next.Sequence, 3), Replaces: new(next.Beacon().AsReplaced())}
	next.Beacon().DepositBlock, next.EarlierPlans = ledger.Ref{Height: next.Sequence, Hash: [32]byte{1}}, nil
}

func TestAStoppedNodeTakesTheGenesesThatItMissedInTurnOnTheTermsOfARunningOne(t *testing.T) {
	callOff := func(next *network.File) { next.Handoff.Threshold = 0 }
	for name, c := range map[string]struct {
		changes []func(*network.File)
		taken   bool // The last file. All before it are.
	}{
		"three drawings":                  {[]func(*network.File){redraw, redraw, redraw, plan}, true},
		"a desertion between two":         {[]func(*network.File){redraw, desert, replace, redraw}, true},
		"a desertion with no plan":        {[]func(*network.File){desert, replace}, true},
		"a plan under the missed genesis": {[]func(*network.File){redraw, plan, callOff, redraw}, false},
		"a desertion that must be waited": {[]func(*network.File){redraw, plan, desert, replace}, false},
	} {
		dir, file, _ := stoppedHome(t, 0)
		for i, change := range c.changes {
			file = revised(file, change)
			if _, err := Install(t.Context(), dir, file); (err == nil) != (c.taken || i < len(c.changes)-1) {
				t.Errorf("%s: file %d: %v", name, file.Sequence, err)
			}
		}
		kept, err := revisions.Open(dir) // As the engine does when it starts.
		if err = errors.Join(err, kept.CheckInstall(file.Revision())); (err == nil) != c.taken {
			t.Errorf("%s: at the start: %v", name, err)
		}
	}
}

// While stake is missing, only the operator's word lets a node mine past the day that was called off.
func TestAnInstallByHandCountsThoughTheNodeHasFollowedThatFileAlready(t *testing.T) {
	dir, day, kept := stoppedHome(t, 900)
	off := revised(day, func(next *network.File) { next.Handoff.Threshold = 0 })
	must := mustFor(t)
	must(kept.NoteFollowing(off.Revision().Name(), revisions.Standing{}), home.WriteNetwork(dir.NetworkFile(), off), kept.SetInstalled(off.Revision()))
	if rule := kept.RivalRule(nil, false); rule.Threshold != 900 {
		t.Fatalf("by itself it heeds %s", rule)
	}
	_, err := Install(t.Context(), dir, off)
	if rule := kept.RivalRule(nil, false); err != nil || rule.Armed() {
		t.Errorf("after the install it heeds %s: %v", rule, err)
	}
}
