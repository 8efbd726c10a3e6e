package signing

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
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
				keeper, err := OpenKeeper(dir, beacon.ID{1}, nil, core.Safety{})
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
			newest, _, err := readNewest(dir)
			if got := newest.safetyOn(beacon.ID{1}).Position.Round; got != c.want || (err != nil) != c.refused {
				t.Errorf("it reads round %d and %v, want round %d", got, err, c.want)
			}
		})
	}
}

func TestTheLargestRecordFitsItsPage(t *testing.T) {
	keeper, err := OpenKeeper(home.Home(t.TempDir()), beacon.ID{}, nil, core.Safety{})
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

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func atRound(round beacon.Round) core.Safety {
	return core.Safety{Position: beacon.Position{Round: round}}
}

// signedHome is a home whose one key was made in it, and has signed in rounds 6 and 7.
func signedHome(t *testing.T) (home.Home, []bls.PublicKey) {
	dir, keys := home.Home(t.TempDir()), []bls.PublicKey{{1}}
	must(t, Begin(dir, keys))
	keeper, err := OpenKeeper(dir, beacon.ID{1}, keys, core.Safety{})
	must(t, err)
	must(t, keeper.Keep(atRound(6)), keeper.Keep(atRound(7)), keeper.Close())
	return dir, keys
}

// knownRound is the last round in which a node would believe that its keys have signed, unless it knows that it cannot tell.
func knownRound(t *testing.T, dir home.Home, keys []bls.PublicKey, stored core.Safety) (_ beacon.Round, known bool) {
	keeper, err := OpenKeeper(dir, beacon.ID{1}, keys, stored)
	if err != nil {
		return 0, false
	}
	kept, unrecorded := keeper.Kept()
	must(t, keeper.Close())
	return max(kept.Position.Round, stored.Position.Round), len(unrecorded) == 0
}

func TestNoLossOfFilesMakesAKeyLookAsIfItHadSignedLess(t *testing.T) {
	blank := func(from int64) func(string) error {
		return func(path string) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(t, err)
			_, err = file.WriteAt(make([]byte, pageBytes), from)
			return errors.Join(err, file.Close())
		}
	}
	for harmed, harm := range map[string]func(string) error{
		"whole":                     func(string) error { return nil },
		"lost":                      os.Remove,
		"emptied":                   func(path string) error { return os.Truncate(path, 0) },
		"cut to a few bytes":        func(path string) error { return os.Truncate(path, 9) },
		"cut to a page":             func(path string) error { return os.Truncate(path, pageBytes) },
		"its first page blank":      blank(0),
		"its second page blank":     blank(pageBytes),
		"lost, and then a key made": func(path string) error { must(t, os.Remove(path)); return Begin(homeOf(path), []bls.PublicKey{{2}}) },
	} {
		for _, stored := range []core.Safety{{}, atRound(3), atRound(7)} {
			for _, othersLost := range []bool{false, true} {
				dir, keys := signedHome(t)
				others, err := filepath.Glob(filepath.Join(dir.SigningDir(), "*.*"))
				if must(t, err, harm(dir.SigningRecord())); othersLost {
					must(t, os.Remove(others[0]))
				}
				if records, _ := Of(dir, beacon.ID{1}, keys, Unrecorded(dir, keys)); len(records) > 0 && records[0] != nil && records[0].NotarizeFrom.Round != 7 {
					t.Errorf("with the record %s, an export ends at %s", harmed, records[0].NotarizeFrom)
				}
				for range 2 { // The first start must not hide the loss from the second.
					if round, known := knownRound(t, dir, keys, stored); known && round != 7 || !known && harmed == "whole" && !othersLost {
						t.Errorf("with the record %s and the store at %s: round %d, known: %t", harmed, stored.Position, round, known)
					}
				}
			}
		}
	}
}

func homeOf(record string) home.Home { return home.Home(filepath.Dir(filepath.Dir(record))) }

// The store is synced first, so it has the vote whose page was torn.
func TestATornWriteBesideAGoodStoreKeepsNoKeyWaiting(t *testing.T) {
	for place := range 2 {
		dir, keys := signedHome(t)
		text, err := os.ReadFile(dir.SigningRecord())
		must(t, err)
		text[place*pageBytes+pageHeadBytes]++
		must(t, os.WriteFile(dir.SigningRecord(), text, 0o600))
		if round, known := knownRound(t, dir, keys, atRound(7)); !known || round != 7 {
			t.Errorf("with page %d torn: round %d, known: %t", place, round, known)
		}
	}
}

func TestAnOldCopyOfAHomeCoversNoKeyUntilThatHasSignedThere(t *testing.T) {
	dir, keys := signedHome(t)
	born := birthNs(dir.SigningRecord())
	if born == 0 {
		t.Skip("this file system does not say when a file was made")
	}
	var restored home.Home
	for restored == "" || birthNs(restored.SigningRecord()) == born { // Births are only as fine as the kernel's tick.
		restored = home.Home(t.TempDir())
		must(t, os.CopyFS(string(restored), os.DirFS(string(dir))))
	}
	if records, err := Of(restored, beacon.ID{1}, keys, Unrecorded(restored, keys)); err != nil || records[0] != nil {
		t.Errorf("the copy exports %v, and %v", records, err)
	}
	if _, known := knownRound(t, restored, keys, atRound(7)); known {
		t.Error("the copy passes for a home that was only off")
	}
	keeper, err := OpenKeeper(restored, beacon.ID{1}, keys, atRound(7))
	must(t, err)
	must(t, keeper.Keep(atRound(9)), keeper.Close())

	// A home that is renamed, or given other rights, is no copy.
	renamed := home.Home(filepath.Join(t.TempDir(), "renamed"))
	must(t, os.Rename(string(restored), string(renamed)), os.Chmod(renamed.SigningRecord(), 0o640))
	if round, known := knownRound(t, renamed, keys, core.Safety{}); !known || round != 9 {
		t.Errorf("after it has signed: round %d, known: %t", round, known)
	}
}

func TestARecordDoesNotCoverAKeyThatSatItsVoteOut(t *testing.T) {
	dir, keys := home.Home(t.TempDir()), []bls.PublicKey{{1}, {2}}
	keeper, err := OpenKeeper(dir, beacon.ID{1}, keys, core.Safety{})
	must(t, err, keeper.Keep(atRound(6), keys[1]))
	if _, kept := keeper.Kept(); !slices.Equal(kept, keys[1:]) || !slices.Equal(Unrecorded(dir, keys), kept) {
		t.Errorf("the keeper leaves out %v, and the files %v", kept, Unrecorded(dir, keys))
	}
	if must(t, keeper.Keep(atRound(7)), keeper.Close()); len(Unrecorded(dir, keys)) > 0 {
		t.Error("it has no record, though it has signed since")
	}
}

func TestNewKeysThatCannotAllBeSavedLeaveNoneBehind(t *testing.T) {
	dir := home.Home(t.TempDir())
	if err := os.WriteFile(dir.SigningDir(), nil, 0o600); err != nil { // No record can begin.
		t.Fatal(err)
	}
	err := SaveNew(dir, []*bls.SecretKey{bls.GenerateKey(), bls.GenerateKey()}, "p", keystore.Cheap)
	if left, _ := keystore.List(dir.ValidatorDir()); err == nil || len(left) > 0 {
		t.Errorf("it left %d keys, and ended with %v", len(left), err)
	}
}

// A node takes a genesis that is drawn again, and then finds that the network has stayed on the first.
func TestAKeyThatGoesBackToAnEarlierChainDoesNotLookAsIfItHadSignedNothingThere(t *testing.T) {
	dir, keys := signedHome(t)
	keeper, err := OpenKeeper(dir, beacon.ID{2}, keys, core.Safety{})
	must(t, err)
	if kept, unrecorded := keeper.Kept(); kept.Position.Round != 0 || len(unrecorded) > 0 {
		t.Errorf("on the new chain it begins at %s, with %d keys unrecorded", kept.Position, len(unrecorded))
	}
	must(t, keeper.Keep(atRound(1)), keeper.Keep(atRound(2)), keeper.Close())
	if records, err := Of(dir, beacon.ID{1}, keys, Unrecorded(dir, keys)); err != nil || records[0] != nil {
		t.Errorf("it exports %+v for the first chain: %v", records, err)
	}
	for range 2 {
		if round, known := knownRound(t, dir, keys, core.Safety{}); round != 7 || known {
			t.Errorf("back on the first it begins at round %d, and believes that it knows all: %t", round, known)
		}
	}
}
