package mempool

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

func TestACorruptLogIsSalvagedWholeThroughAPowerCutAtAnyWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 100, fs)
	bundle := b.bundle(1, 2, 3, 1)
	kept := []ledger.Transfer{b.signed(1, nil), b.signed(2, func(t *ledger.Transfer) { t.Memo = []byte("rent") }), bundle, b.signed(3, nil)}
	for _, transfer := range kept {
		b.mustSubmit(transfer)
	}
	b.flush()
	b.open(b.config, fs) // They are now in a table.
	config := b.config
	config.TransfersMax = 3 // The last must go by the shelf.
	b.kill()
	for _, path := range disktest.Files(t, fs, "pool")[".sst"] {
		disktest.Flip(t, fs, path, 8*400)
	}
	cuts := []*vfs.MemFS{fs}
	b.open(config, cutAtEachWrite(fs, func(after *vfs.MemFS) { cuts = append(cuts, after) }))
	b.kill()
	if !slices.ContainsFunc(cuts, func(after *vfs.MemFS) bool { _, err := after.Stat("pool/damaged"); return err == nil }) {
		t.Fatal("the log was never set aside")
	}
	for _, after := range cuts {
		b.open(config, after)
		b.tick()
		b.wantFound(kept)
		wantNothingAside(t, after)
	}
}

func TestASalvageTakesNoRowWithAFalseSignature(t *testing.T) {
	b := newBench(t, 10, vfs.NewMem())
	spoilt := b.signed(1, nil)
	spoilt.Signature[0] ^= 3
	s := salvager{pool: b.Pool}
	if s.search(wire.MustMarshal(&keptRow{ID: b.id(spoilt), Transfer: spoilt})); s.unreadable != 1 || b.keeps(b.id(spoilt)) {
		t.Errorf("it read %d rows, and gave up %d", s.read, s.unreadable)
	}
}

// After large commits Pebble takes damage for the log's end, however much follows it.
func TestAFlippedBitFarFromTheEndOfABusyLogLosesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 2000, fs)
	var kept []ledger.Transfer
	for _, count := range []int{500, 250, 1} {
		for range count {
			kept = append(kept, b.signed(1, nil))
			b.mustSubmit(kept[len(kept)-1])
		}
		b.flush()
	}
	config := b.config
	b.kill()
	for _, path := range disktest.Files(t, fs, "pool")[".log"] {
		if info, _ := fs.Stat(path); info.Size() > 100_000 {
			disktest.Flip(t, fs, path, 8*100_000)
		}
	}
	cuts := []*vfs.MemFS{fs}
	writes := 0
	b.open(config, cutAtEachWrite(fs, func(after *vfs.MemFS) {
		if writes++; writes%16 == 0 {
			cuts = append(cuts, after)
		}
	}))
	b.kill()
	for _, after := range cuts {
		b.open(config, after)
		b.wantFound(kept)
		wantNothingAside(t, after)
	}
}

func wantNothingAside(t *testing.T, fs vfs.FS) {
	t.Helper()
	beside, _ := fs.List("")
	within, _ := fs.List("pool")
	if all := strings.Join(within, " "); !slices.Equal(beside, []string{"pool"}) || strings.Contains(all, "damaged") || strings.Contains(all, "aside") {
		t.Fatalf("it leaves the folders %v, and in the log's %v", beside, within)
	}
}

// damagedBench is stopped, with one transfer in a damaged table and another in the write-ahead log.
func damagedBench(t *testing.T) (*bench, Config, *vfs.MemFS, []ledger.Transfer) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 100, fs)
	kept := []ledger.Transfer{b.signed(1, nil), b.signed(2, nil)}
	b.mustSubmit(kept[0])
	b.flush()
	b.open(b.config, fs)
	b.mustSubmit(kept[1])
	b.flush()
	config := b.config
	b.kill()
	for _, path := range disktest.Files(t, fs, "pool")[".sst"] {
		disktest.Flip(t, fs, path, 8*5)
	}
	return b, config, fs, kept
}

// The start fails at each move in turn, which leaves what a kill there would.
func TestALogOnAMountPointIsSalvagedThoughAStartStopsHalfWay(t *testing.T) {
	for stopAt, stopped := 1, true; stopped; stopAt++ {
		b, config, fs, kept := damagedBench(t)
		mounted := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == "pool" && slices.Contains([]errorfs.OpKind{errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll}, op.Kind) {
				return syscall.EBUSY
			}
			return nil
		}))
		moves := 0
		config.FS = errorfs.Wrap(mounted, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename {
				if moves++; moves >= stopAt {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))
		if stopped = setAsideIfCorrupt(config) != nil; moves == 0 {
			t.Fatal("no file was set aside")
		}
		b.open(config, mounted)
		b.wantFound(kept)
		wantNothingAside(t, fs)
	}
}

func TestALogThatAnEarlierReleaseSetAsideIsSalvaged(t *testing.T) {
	b, config, fs, kept := damagedBench(t)
	if err := fs.Rename("pool", "pool.damaged"); err != nil {
		t.Fatal(err)
	}
	b.open(config, fs)
	b.wantFound(kept)
	wantNothingAside(t, fs)
}
