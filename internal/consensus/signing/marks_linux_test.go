package signing

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/consensus/core"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/keystore"
	"github.com/larchmont-pay/larchmont/protocol/beacon"
	"github.com/larchmont-pay/larchmont/protocol/bls"
)

// homeWithAKey returns a home whose record covers one key, and that key's file.
func homeWithAKey(t *testing.T) (dir home.Home, keys []bls.PublicKey, file string) {
	dir, secret := home.Home(t.TempDir()), bls.KeyFromSeed([32]byte{1})
	must(t, SaveNew(dir, []*bls.SecretKey{secret}, "p", keystore.Cheap))
	if birthNs(dir.SigningRecord()) == 0 {
		t.Skip("this file system does not say when a file was made")
	}
	awaitTick(t)
	return dir, []bls.PublicKey{secret.PublicKey()}, keystore.Path(dir.ValidatorDir(), secret.PublicKey())
}

// awaitTick is needed because the times of files are only as fine as the kernel's tick.
func awaitTick(t *testing.T) {
	for born := birthNs(t.TempDir()); birthNs(t.TempDir()) == born; {
	}
}

// copyBack puts a copy of a file in its place.
func copyBack(t *testing.T, file string) {
	text, err := os.ReadFile(file)
	must(t, err, os.Remove(file), os.WriteFile(file, text, 0o600))
}

func TestAKeyHasItsRecordOnlyIfItsFileHasStayedInPlace(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(t *testing.T, file string)
		kept bool
	}{
		"given other rights": {func(t *testing.T, file string) { must(t, os.Chmod(file, 0o400)) }, true},
		"joined by another":  {func(t *testing.T, file string) { must(t, os.WriteFile(file+".other", nil, 0o600)) }, true},
		"both of those": {func(t *testing.T, file string) {
			must(t, os.WriteFile(file+".other", nil, 0o600), os.Chmod(file, 0o400))
		}, true},
		"copied back": {copyBack, false},
		"moved out and back": {func(t *testing.T, file string) {
			away := filepath.Join(t.TempDir(), "away")
			must(t, os.Rename(file, away), os.Rename(away, file))
		}, false},
		"copied back with the times of its folder": {func(t *testing.T, file string) {
			folder, err := os.Stat(filepath.Dir(file))
			must(t, err)
			copyBack(t, file)
			must(t, os.Chtimes(filepath.Dir(file), folder.ModTime(), folder.ModTime()))
		}, false},
	} {
		for _, renamed := range []bool{false, true} {
			dir, keys, file := homeWithAKey(t)
			if other := filepath.Join(dir.ValidatorDir(), "mine.json"); renamed {
				must(t, os.Rename(file, other), Begin(dir, keys))
				file = other
				awaitTick(t)
			}
			c.do(t, file)
			if _, known := knownRound(t, dir, keys, core.Safety{}); known != c.kept {
				t.Errorf("%s is %s, and has a record: %t", filepath.Base(file), name, known)
			}
		}
	}
}

// A tool writes the file anew under a running node, which goes on with the key that it has in memory.
func TestAKeyThatGoesOnSigningKeepsItsRecordThoughItsFileIsReplaced(t *testing.T) {
	dir, keys, file := homeWithAKey(t)
	keeper, err := OpenKeeper(dir, beacon.ID{1}, keys, core.Safety{})
	must(t, err, keeper.Keep(atRound(1)))
	copyBack(t, file)
	for range 64 {
		must(t, keeper.Keep(atRound(2)))
	}
	names, err := os.ReadDir(dir.SigningDir())
	if must(t, err, keeper.Close()); len(Unrecorded(dir, keys)) > 0 || len(names) != 2 {
		t.Errorf("%d keys have no record, and the folder has %v", len(Unrecorded(dir, keys)), names)
	}
}

// The node is off, and a copy of the key runs elsewhere. Its home is as one whose node was only off,
// which must keep its record. docs/security.md lists this limit.
func TestAKeyThatRanElsewhereWhileItsHomeWasUntouchedKeepsItsOldRecord(t *testing.T) {
	dir, keys, _ := homeWithAKey(t)
	elsewhere := home.Home(t.TempDir())
	must(t, os.CopyFS(elsewhere.ValidatorDir(), os.DirFS(dir.ValidatorDir())))
	keeper, err := OpenKeeper(elsewhere, beacon.ID{1}, keys, core.Safety{})
	must(t, err, keeper.Keep(atRound(9)), keeper.Close())
	if round, known := knownRound(t, dir, keys, core.Safety{}); !known || round >= 9 {
		t.Errorf("its record is at round %d (known: %t)", round, known)
	}
}
