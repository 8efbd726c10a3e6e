package backup_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/engineapi"
	"github.com/larchmont-pay/larchmont/internal/execution/rowstore"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
	"github.com/larchmont-pay/larchmont/internal/platform/localhttp"
	"github.com/larchmont-pay/larchmont/internal/platform/p2p/p2ptest"
)

func TestABackupOfAStoreWithALostOrShortFileFails(t *testing.T) {
	cut := func(path string) error { return os.Truncate(path, 10) }
	for name, test := range map[string]struct {
		running bool
		pattern string
		damage  func(string) error
		want    error
	}{
		"running, whole":       {true, "*.rows", func(string) error { return nil }, nil},
		"stopped, whole":       {false, "*.rows", func(string) error { return nil }, nil},
		"running, lost rows":   {true, "*.rows", os.Remove, disk.ErrCorrupt},
		"running, short rows":  {true, "*.rows", cut, disk.ErrCorrupt},
		"stopped, lost rows":   {false, "*.rows", os.Remove, disk.ErrCorrupt},
		"stopped, lost table":  {false, "*.sst", os.Remove, disk.ErrCorrupt},
		"stopped, lost blob":   {false, "*.blob", os.Remove, disk.ErrCorrupt},
		"stopped, short blob":  {false, "*.blob", cut, disk.ErrCorrupt},
		"running, short blob":  {true, "*.blob", cut, disk.ErrCorrupt},
		"stopped, short table": {false, "*.sst", cut, disk.ErrCorrupt},
	} {
		t.Run(name, func(t *testing.T) {
			dir := newHome(t)
			db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Replaceable: 'b'})
			must(t, err)
			must(t, db.Set([]byte("body"), make([]byte, 1000), pebble.Sync))
			config := rowstore.Config{Prefix: 'r', Kinds: []rowstore.Layout{{KeyBytes: 1, RowBytes: 8 << 10}}, LogBytes: 1}
			rows, err := rowstore.Open(db, config)
			must(t, err)
			left := make([]byte, 8<<10)
			must(t, rows.Load(0, 0, func() (next []byte, _ error) {
				next, left = left, nil
				return next, nil
			}))
			if must(t, db.Flush()); test.running {
				serveAsEngine(t, dir, db)
			} else {
				must(t, db.Close())
			}
			files, err := filepath.Glob(db.Path(test.pattern))
			must(t, err)
			must(t, test.damage(files[0]))
			check := func(held *disk.DB) error { return rowstore.CheckFiles(held, config) }
			if _, err := backup.Write(t.Context(), dir, io.Discard, check); !errors.Is(err, test.want) {
				t.Errorf("got %v, want %v", err, test.want)
			}
		})
	}
}

// The node is serving, and mends such blocks by itself. Its store may be an archive's last copy of all the others.
func TestAFailedBackupDoesNotSayToDeleteTheStoreOfARunningEngine(t *testing.T) {
	dir := newHome(t)
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Replaceable: 'b'})
	must(t, err)
	must(t, errors.Join(db.Set([]byte("body"), make([]byte, 1000), pebble.Sync), db.Flush()))
	serveAsEngine(t, dir, db)
	blobs, err := filepath.Glob(db.Path("*.blob"))
	must(t, errors.Join(err, os.Remove(blobs[0])))
	_, err = backup.Write(t.Context(), dir, io.Discard)
	if err == nil || strings.Contains(err.Error(), "delete") || !strings.Contains(err.Error(), "keep the store") {
		t.Errorf("it says: %v", err)
	}
}

func TestAStoreThatHasFetchedTheBlocksOfAShortFileAgainIsBackedUp(t *testing.T) {
	dir := newHome(t)
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Replaceable: 'b'})
	must(t, err)
	store := func() { must(t, errors.Join(db.Set([]byte("body"), make([]byte, 1000), pebble.Sync), db.Flush())) }
	store()
	serveAsEngine(t, dir, db)
	blobs, err := filepath.Glob(db.Path("*.blob"))
	must(t, errors.Join(err, os.Truncate(blobs[0], 10)))
	store()
	_, err = backup.Write(t.Context(), dir, io.Discard)
	must(t, err)
}

func TestKnownIssueAStoreThatHasFetchedItsLostBlocksAgainCannotYetBeBackedUp(t *testing.T) {
	dir := newHome(t)
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Replaceable: 'b'})
	must(t, err)
	store := func() { must(t, errors.Join(db.Set([]byte("body"), make([]byte, 1000), pebble.Sync), db.Flush())) }
	store()
	serveAsEngine(t, dir, db)
	blobs, err := filepath.Glob(db.Path("*.blob"))
	must(t, errors.Join(err, os.Remove(blobs[0])))
	store()
	_, err = backup.Write(t.Context(), dir, io.Discard)
	knownissue.Shows(t, err)
}

func TestKnownIssueABackupPassesAStoppedStoreWhoseLogIsCutShort(t *testing.T) {
	dir := newHome(t)
	db, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart)})
	must(t, err)
	must(t, errors.Join(db.Set([]byte("row"), make([]byte, 1000), pebble.Sync), db.Close()))
	logs, err := filepath.Glob(db.Path("*.log"))
	must(t, errors.Join(err, os.Truncate(logs[len(logs)-1], 0)))
	var symptom error
	if _, err := backup.Write(t.Context(), dir, io.Discard); err == nil {
		symptom = errors.New("the backup passed")
	}
	knownissue.Shows(t, symptom)
}

func serveAsEngine(t *testing.T, dir home.Home, db *disk.DB) {
	release, err := dir.Lock(home.EnginePart)
	must(t, err)
	t.Cleanup(release)
	t.Cleanup(func() { must(t, db.Close()) })
	socket, err := engineapi.Socket(dir.EngineSocket()).Listen(t.Context())
	must(t, err)
	p2ptest.Start(t, func(ctx context.Context) error {
		return localhttp.Serve(ctx, socket, backup.Handler(db, http.NotFoundHandler()))
	})
}
