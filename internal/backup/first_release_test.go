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

func TestABackupOfTheFirstReleasesHomeHoldsItsWaitingTransfers(t *testing.T) {
	dir, waiting := newHome(t), []byte("a waiting transfer")
	store, err := disk.Open(disk.Config{Dir: dir.DataDir(home.EnginePart), Format: "engine/10"})
	must(t, err)
	must(t, store.Close())
	must(t, home.WriteFile(filepath.Join(dir.DataDir(home.EnginePart), "pool", "1.log"), waiting, 0o600))
	var file bytes.Buffer
	_, err = backup.Write(t.Context(), dir, &file)
	must(t, err)
	restored := home.Home(t.TempDir())
	must(t, backup.Restore(restored, bytes.NewReader(file.Bytes())))
	if text, err := os.ReadFile(filepath.Join(restored.DataDir(home.EnginePart), "pool", "1.log")); !bytes.Equal(text, waiting) {
		t.Fatalf("the journal holds %q: %v", text, err)
	}
	before, _, _ := bytes.Cut(file.Bytes(), []byte("engine/pool/"))
	if !bytes.Contains(before, []byte("SHA256SUMS")) {
		t.Error("the first release would meet a name that it refuses")
	}
	if err := backup.Restore(home.Home(t.TempDir()), bytes.NewReader(before)); !errors.Is(err, backup.ErrDamaged) {
		t.Errorf("one that is cut before the transfers: %v", err)
	}
}

func TestABackupHoldsTheTransfersOfARestoreThatNoEngineHasStartedOn(t *testing.T) {
	dir := newHome(t)
	must(t, openCounter(t, dir).db.Close())
	for second, folder := range []string{backup.RestoredMempoolDir(dir), dir.MempoolDir()} {
		mempool, err := disk.Open(disk.Config{Dir: folder})
		must(t, err)
		must(t, mempool.Close())
		var file bytes.Buffer
		_, err = backup.Write(t.Context(), dir, &file)
		must(t, err)
		restored, copied := home.Home(t.TempDir()), 0
		must(t, backup.Restore(restored, &file, func(_ home.Home, from, _ string) error {
			if _, err := os.Stat(from); err == nil {
				copied++
			}
			return nil
		}))
		if _, err := os.Stat(backup.RestoredMempoolDir(restored)); err != nil || copied != second {
			t.Errorf("of %d mempools, %d were merged, and of the first: %v", second+1, copied, err)
		}
	}
}
