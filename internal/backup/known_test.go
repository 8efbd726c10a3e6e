package backup_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/knownissue"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestKnownIssueABackupOfTheFirstReleasesHomeLacksItsWaitingTransfers(t *testing.T) {
	dir, waiting := newHome(t), []byte("a waiting transfer")
	store := openCounter(t, dir)
	must(t, errors.Join(store.set(7), store.db.Close()))
	must(t, home.WriteFile(filepath.Join(dir.DataDir(home.EnginePart), "pool", "1.log"), waiting, 0o600))
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), dir, &file)
	if must(t, err); !bytes.Contains(file.Bytes(), waiting) {
		err = errors.New("the backup lacks engine/pool")
	}
	knownissue.Shows(t, err)
}
