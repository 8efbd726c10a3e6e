package disk_test

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
)

func TestAPowerCutDuringAStartLeavesNoMarkerOfAMissingManifest(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	config := disk.Config{Dir: "d", FS: memory, MemtableBytes: 256 << 10}
	must(t, open(t, config).Close())
	var crashed []*vfs.MemFS
	config.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for i := 0; i < 20 && op.Kind == errorfs.OpFileSync && op.Path == config.Dir; i++ {
			crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	must(t, open(t, config).Close())
	if len(crashed) == 0 {
		t.Fatal("the start never synced the directory")
	}
	for _, config.FS = range crashed {
		must(t, open(t, config).Close())
	}
}

// The check for a lost marker must not take a store that was being made for a damaged one.
func TestAPowerCutAtAnyWriteOfAStoresMakingLeavesOneThatStarts(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	var crashed []*vfs.MemFS
	cutting := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for percent := 0; percent <= 100 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite; percent += 25 {
			crashed = append(crashed, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
		return nil
	}))
	must(t, open(t, disk.Config{Dir: "d", FS: cutting}).Close())
	for i, fs := range crashed {
		db, err := disk.Open(disk.Config{Dir: "d", FS: fs})
		if err != nil {
			t.Errorf("cut %d of %d: %v\n%s", i, len(crashed), err, fs)
			continue
		}
		must(t, db.Close())
	}
}
