package mempool

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// reorgBeforeAnUpkeep undoes more of its clients' transfers than the pool holds, and has a new block take some of them.
// The chain has not synced that block, so whoever cuts the power must have it forgotten.
func (b *bench) reorgBeforeAnUpkeep() (orphans []ledger.Transfer) {
	orphans = b.many(1, 15)
	undone := b.mineOwn(orphans...)
	b.tick()
	b.undo(undone)
	b.tick()
	b.mine(b.candidates()...)
	return orphans
}

func TestAPowerCutAtAnyWriteOfAnUpkeepLosesNoOrphanAndNoneOfTheNewestExpiries(t *testing.T) {
	const synced, unsynced = 2*expiredGenerationMax - 5, 10 // The upkeep forgets the oldest generation.
	var watching atomic.Bool
	var cuts []*vfs.MemFS
	fs := vfs.NewCrashableMem()
	b := newBench(t, 10, fs)
	b.noteExpiries(0, synced)
	b.flush()
	b.open(b.config, cutAtEachWrite(fs, func(after *vfs.MemFS) {
		if watching.Load() {
			cuts = append(cuts, after)
		}
	}))
	config, orphans := b.config, b.reorgBeforeAnUpkeep()
	watching.Store(true)
	b.noteExpiries(synced, synced+unsynced)
	b.tick()
	watching.Store(false)
	last := fs.CrashClone(vfs.CrashCloneCfg{})
	if b.kill(); len(cuts) == 0 {
		t.Fatal("the upkeep wrote nothing")
	}
	for _, after := range append(cuts, last) {
		clear(b.chain)
		b.nowMs = startMs
		b.open(config, after)
		b.wantNewestExpiries(synced)
		b.wantMined(orphans)
	}
	b.wantNewestExpiries(synced + unsynced)
}

func TestAFailureAtAnyStepOfAnUpkeepIsReportedAndLosesNoOrphan(t *testing.T) {
	for step := int64(0); ; step++ {
		var remaining atomic.Int64
		remaining.Store(1 << 30)
		var orphans []ledger.Transfer
		b, fs := newBench(t, 10, vfs.NewMem()), vfs.NewCrashableMem()
		config := b.config
		err := disktest.Run(func(fatal func(error)) error {
			failing := &bench{t: t, nowMs: startMs, chain: map[wire.Hash]bool{}}
			config := config
			config.Fatal = fatal
			failing.open(config, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && remaining.Add(-1) < 0 {
					return syscall.EIO
				}
				return nil
			})))
			orphans = failing.reorgBeforeAnUpkeep()
			failing.noteExpiries(0, 10)
			remaining.Store(step)
			if err := failing.upkeep(); err != nil {
				return err
			} else if remaining.Swap(1<<30) < 0 {
				return errors.New("the failure went unreported")
			}
			return failing.Close()
		})
		if err != nil && !errors.Is(err, disk.ErrIO) || err == nil && step == 0 {
			t.Fatalf("step %d: %v", step, err)
		}
		b.open(config, fs.CrashClone(vfs.CrashCloneCfg{}))
		if b.wantMined(orphans); err == nil {
			return
		}
	}
}
