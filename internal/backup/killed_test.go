package backup_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestARestoreThatIsKilledInItsLastStepCanBeRepeated(t *testing.T) {
	dir := newHome(t)
	store := openCounter(t, dir)
	must(t, errors.Join(store.set(7), store.db.Close()))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	must(t, err)

	engine, aside := dir.DataDir(home.EnginePart), filepath.Join(string(dir), "aside")
	markers, err := filepath.Glob(filepath.Join(engine, "marker.manifest.*"))
	must(t, errors.Join(err, os.Mkdir(aside, 0o700), os.MkdirAll(filepath.Join(engine, disk.StagingDir), 0o700)))
	must(t, os.Rename(markers[0], filepath.Join(aside, filepath.Base(markers[0]))))
	if backup.Restore(dir, bytes.NewReader(file.Bytes())) == nil {
		t.Fatal("it replaced a store that has only lost its marker")
	}
	must(t, os.Rename(aside, filepath.Join(engine, disk.StagingDir, "engine")))
	must(t, backup.Restore(dir, &file))
	if store = openCounter(t, dir); store.get(t) != 7 {
		t.Error("the store is another")
	}
	must(t, store.db.Close())
}

func TestARestoreThatIsKilledAsItCleansUpCanBeRepeated(t *testing.T) {
	source, dir := newHome(t), home.Home(t.TempDir())
	var files [2]bytes.Buffer
	for i := range files {
		store := openCounter(t, source)
		must(t, errors.Join(store.set(uint64(7+i)), store.db.Close()))
		_, err := backup.Write(t.Context(), source, &files[i])
		must(t, err)
	}
	restore := func(i int) error { return backup.Restore(dir, bytes.NewReader(files[i].Bytes())) }

	draft, aside := filepath.Join(dir.DataDir(home.EnginePart), disk.StagingDir), filepath.Join(t.TempDir(), "draft")
	must(t, backup.Restore(dir, bytes.NewReader(files[0].Bytes())))
	must(t, backup.Unpack(tar.NewReader(bytes.NewReader(files[0].Bytes())), aside))
	must(t, errors.Join(os.RemoveAll(filepath.Join(aside, "engine")), os.Rename(aside, draft)))

	if restore(1) == nil {
		t.Fatal("another backup is taken for the same")
	}
	must(t, restore(0))
	if err := restore(0); err == nil || !strings.Contains(err.Error(), "has finished") {
		t.Errorf("after the restore has ended: %v", err)
	}
	store := openCounter(t, dir)
	if store.get(t) != 7 {
		t.Error("the store is another")
	}
	must(t, store.db.Close())
}

func TestNoBackupIsMadeOfAMempoolWhoseSalvageWasKilled(t *testing.T) {
	dir := newHome(t)
	must(t, openCounter(t, dir).db.Close())
	pool, err := disk.Open(disk.Config{Dir: dir.MempoolDir()})
	must(t, err)
	must(t, errors.Join(pool.Close(), os.Mkdir(filepath.Join(dir.MempoolDir(), disk.AsideFolder), 0o700)))
	if _, err := backup.Write(t.Context(), dir, new(bytes.Buffer)); !errors.Is(err, disk.ErrUnsalvaged) {
		t.Errorf("a backup that lacks the waiting transfers gave %v", err)
	}
}
