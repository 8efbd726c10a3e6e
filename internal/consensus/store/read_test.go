package store_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

// A backup of the ledger reads it, and must go on.
func TestReadingADamagedCheckpointIsOnlyAnError(t *testing.T) {
	config := disk.Config{Dir: "consensus", FS: vfs.NewMem()}
	storeDeserted(t, config.FS, func(*consensustest.Chain) {})
	if _, found, err := store.ReadCheckpoint(config); !found || err != nil {
		t.Fatalf("a sound store has none: %v", err)
	}
	db, err := disk.Open(store.WithFormat(config))
	if err == nil {
		err = errors.Join(db.Set([]byte("rregistry-summary"), []byte("damage"), pebble.Sync), db.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, found, err := store.ReadCheckpoint(config); found || !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("found: %t, and got %v", found, err)
	}
}
