package backup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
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
