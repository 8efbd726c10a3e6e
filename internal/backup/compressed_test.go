package backup_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"strings"
	"testing"

	"github.com/larchmont-pay/larchmont/internal/backup"
	"github.com/larchmont-pay/larchmont/internal/platform/home"
)

func TestACompressedBackupIsRefusedWithThatCause(t *testing.T) {
	dir := newHome(t)
	must(t, openCounter(t, dir).db.Close())
	var file bytes.Buffer
	compressor := gzip.NewWriter(&file)
	_, err := backup.Write(t.Context(), dir, compressor)
	must(t, errors.Join(err, compressor.Close()))
	if err := backup.Restore(home.Home(t.TempDir()), &file); err == nil || !strings.Contains(err.Error(), "if it is compressed") {
		t.Error(err)
	}
}
