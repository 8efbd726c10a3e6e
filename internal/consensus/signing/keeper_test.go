package signing

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
)

func TestATornWriteLeavesTheRecordBeforeAndDamageToBothPagesIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		writes  beacon.Round
		spoiled []int
		want    beacon.Round
		refused bool
	}{
		"whole":                 {writes: 3, want: 3},
		"the first write torn":  {writes: 1, spoiled: []int{1}, want: 0},
		"the newest write torn": {writes: 3, spoiled: []int{1}, want: 2},
		"both pages damaged":    {writes: 3, spoiled: []int{0, 1}, refused: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := home.Home(t.TempDir())
			for round := range c.writes {
				keeper, err := OpenKeeper(dir, beacon.ID{1}, nil)
				if err == nil {
					err = errors.Join(keeper.Keep(core.Safety{Position: beacon.Position{Round: round + 1}}), keeper.Close())
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			text, err := os.ReadFile(dir.SigningRecord())
			for _, place := range c.spoiled {
				text[place*pageBytes+pageBytes/2]++
			}
			if err := errors.Join(err, os.WriteFile(dir.SigningRecord(), text, 0o600)); err != nil {
				t.Fatal(err)
			}
			newest, err := readNewest(dir)
			if got := newest.safetyOn(beacon.ID{1}).Position.Round; got != c.want || (err != nil) != c.refused {
				t.Errorf("it reads round %d and %v, want round %d", got, err, c.want)
			}
		})
	}
}

func TestTheLargestRecordFitsItsPage(t *testing.T) {
	keeper, err := OpenKeeper(home.Home(t.TempDir()), beacon.ID{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(keeper.Keep(core.Safety{
		Proposed: make([]core.TurnRange, 16), Notarized: slices.Repeat([]beacon.Ref{{}}, 8),
		Highest: []beacon.Vote{{Signers: beacon.NewBitmap(8192)}},
	}), keeper.Close()); err != nil {
		t.Fatal(err)
	}
}
