package mempool

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

func TestMergedLogsKeepTheTransfersOfBoth(t *testing.T) {
	b, dir := newBench(t, 100, vfs.NewMem()), t.TempDir()
	config := b.config
	var kept []ledger.Transfer
	for i, name := range []string{"from", "into"} {
		config.Dir = filepath.Join(dir, name)
		b.open(config, vfs.Default)
		kept = slices.Concat(kept, b.fill(byte(i+1), 40))
		b.flush()
		b.kill()
	}
	from := filepath.Join(dir, "from")
	if err := Merge(config.ChainID, from, config.Dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(from); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the first log is left: %v", err)
	}
	b.open(config, vfs.Default)
	b.wantFound(kept)
}
