package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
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

func (b *bench) flush() {
	if err := b.log.flush(); err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) wantFound(transfers []ledger.Transfer) {
	b.t.Helper()
	for i, transfer := range transfers {
		if got, _ := b.Get(b.id(transfer)); b.id(got) != b.id(transfer) || got.Signature != transfer.Signature {
			b.t.Fatalf("transfer %d of %d is lost", i, len(transfers))
		}
	}
}

// cutAtEachWrite gives cut the disk as a power cut would leave it just before each write, with some unsynced data.
func cutAtEachWrite(fs *vfs.MemFS, cut func(*vfs.MemFS)) vfs.FS {
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cut(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}))
		}
		return nil
	}))
}

func TestAPowerCutAtAnyWriteLosesNoTransferThatWasCalledPending(t *testing.T) {
	var mu sync.Mutex
	var told []ledger.Transfer
	cuts := map[*vfs.MemFS]int{}
	b := newBench(t, 100, vfs.NewMem())
	b.open(b.config, cutAtEachWrite(vfs.NewCrashableMem(), func(after *vfs.MemFS) {
		mu.Lock()
		defer mu.Unlock()
		cuts[after] = len(told)
	}))
	transfers := b.many(1, 40)
	var clients sync.WaitGroup
	for client := range 8 { // Two send each.
		clients.Go(func() {
			for _, transfer := range transfers[client/2*10:][:10] {
				if err := errors.Join(b.submit(transfer), b.Sync(b.id(transfer))); err != nil {
					t.Error(err)
				}
				mu.Lock()
				told = append(told, transfer)
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	config := b.config
	b.kill()
	for after, count := range cuts {
		b.open(config, after)
		b.wantFound(told[:count])
	}
}

func TestAFullOrFailedDiskHasNothingCalledPendingAndLosesNothingThatWas(t *testing.T) {
	for name, kinds := range map[string][]errorfs.OpKind{
		"write": {errorfs.OpFileWrite}, "sync": {errorfs.OpFileSync, errorfs.OpFileSyncData},
	} {
		for cause, want := range map[error]error{nil: nil, syscall.ENOSPC: disk.ErrFull, syscall.EIO: disk.ErrIO} {
			var broken atomic.Bool
			b, fs := newBench(t, 10, vfs.NewMem()), vfs.NewCrashableMem()
			config := b.config
			config.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if broken.Load() && slices.Contains(kinds, op.Kind) {
					return cause
				}
				return nil
			}))
			var told []ledger.Transfer
			err := disktest.Run(func(fatal func(error)) error {
				config.Fatal = fatal
				p, err := Open(config, b)
				if err != nil {
					return err
				}
				for i, transfer := range b.many(1, 6) {
					broken.Store(i >= 3)
					id := b.id(transfer)
					if p.SubmitAll(0, []*Checked{{id: id, transfer: transfer}})[0] == nil && p.Sync(id) == nil {
						told = append(told, transfer)
					}
				}
				return p.Close()
			})
			wantTold := 3
			if cause == nil {
				wantTold = 6
			}
			if !errors.Is(err, want) || len(told) != wantTold {
				t.Errorf("with %v at each %s, %d were called pending, and it ended with %v", cause, name, len(told), err)
			}
			b.open(b.config, fs.CrashClone(vfs.CrashCloneCfg{}))
			b.wantFound(told)
		}
	}
}

func TestATransferIsSentToPeersBeforeItIsSyncedAndAskingAgainWritesNothing(t *testing.T) {
	writes := 0
	b := newBench(t, 10, cutAtEachWrite(vfs.NewCrashableMem(), func(*vfs.MemFS) { writes++ }))
	before, transfer := writes, b.unsigned(1)
	if b.mustSubmit(transfer); len(b.TakeOutbox()) != 1 || writes != before {
		t.Error("it waited for the disk")
	}
	b.flush()
	b.fill(2, 1)
	before = writes
	if err := errors.Join(b.submit(transfer), b.Sync(b.id(transfer))); err != nil || writes != before {
		t.Errorf("asking again took %d writes: %v", writes-before, err)
	}
}

func TestNoFlippedBitLosesATransferInSilence(t *testing.T) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 1000, fs)
	var kept []ledger.Transfer
	for round := range 30 {
		for range 10 {
			kept = append(kept, b.signed(1, nil))
			b.mustSubmit(kept[len(kept)-1])
		}
		if b.flush(); round == 10 {
			b.open(b.config, fs) // The first are now in a table.
		}
	}
	disktest.FlipEach(t, disktest.Copy(fs), "pool", 240, func(fs vfs.FS, fatal func(error)) error {
		config := b.config
		config.FS, config.Fatal = fs, fatal
		p, err := Open(config, b)
		if err != nil {
			return errors.New("it does not start: " + err.Error())
		}
		lost := slices.DeleteFunc(slices.Clone(kept), func(t ledger.Transfer) bool { got, _ := p.Get(b.id(t)); return b.id(got) == b.id(t) })
		if err = p.Close(); len(lost) > 0 {
			return fmt.Errorf("%d are lost", len(lost))
		}
		return err
	})
}

func TestDamageAtTheLogsEndIsMendedFromItsCopyOrElseCounted(t *testing.T) {
	for copyToo, want := range map[bool]string{false: "has been mended", true: "transfers=7\n"} {
		b := newBench(t, 1000, vfs.NewMem())
		kept := b.fill(1, 10)
		b.flush()
		if last := b.fill(1, 7); !copyToo {
			kept = append(kept, last...)
		}
		b.flush()
		var said bytes.Buffer
		config, fs := b.config, b.config.FS
		config.Logger = slog.New(slog.NewTextHandler(&said, nil))
		b.kill()
		names, err := fs.List("pool")
		for _, name := range names {
			if strings.HasSuffix(name, ".log") || copyToo && strings.HasPrefix(name, tailPrefix) {
				file, openErr := fs.OpenReadWrite("pool/"+name, vfs.WriteCategoryUnspecified)
				info, statErr := file.Stat()
				_, writeErr := file.WriteAt([]byte("damage"), max(info.Size()-400, 0))
				err = errors.Join(err, openErr, statErr, writeErr, file.Close())
			}
		}
		if b.open(config, fs); err != nil || !strings.Contains(said.String(), want) {
			t.Errorf("it says %q, and not %q (%v)", said.String(), want, err)
		}
		b.restart(fs)
		b.wantFound(kept)
	}
}

// The chain checks no signature that the pool vouches for, and the log outlives the chain's data.
func TestALogOfAnotherChainVouchesForNoSignature(t *testing.T) {
	for _, other := range []byte{0, 1} {
		b := newBench(t, 10, vfs.NewMem())
		transfer := b.signed(1, nil)
		b.mustSubmit(transfer)
		b.flush()
		b.config.ChainID[0] += other
		b.restart(b.config.FS)
		if got := b.Verified(b.id(transfer), &transfer.Signature); got != (other == 0) || b.Len() != 1-int(other) {
			t.Errorf("on chain %s it counts as verified: %t, and %d wait", b.config.ChainID.Short(), got, b.Len())
		}
	}
}

func TestARestoredLogIsMergedWholeThroughAPowerCutAtAnyWrite(t *testing.T) {
	fs := vfs.NewCrashableMem()
	b := newBench(t, 100, fs)
	config, own := b.config, b.fill(1, 5)
	b.flush()
	b.config.Dir = "restored"
	b.open(b.config, fs)
	restored, shelved, late := b.fill(2, 5), b.unsigned(3), b.unsigned(4)
	b.mustSubmit(own[0])
	b.log.set(b.log.shelfKey(7, 0, b.id(shelved)), wire.MustMarshal(&keptRow{ID: b.id(shelved), Transfer: shelved}))
	b.NoteExpired(b.id(late), 1)
	b.flush()
	config.RestoredDir = "restored"
	b.kill()
	cuts := []*vfs.MemFS{fs}
	b.open(config, cutAtEachWrite(fs, func(after *vfs.MemFS) { cuts = append(cuts, after) }))
	b.kill()
	for _, after := range cuts {
		b.open(config, after)
		b.tick()
		b.wantFound(slices.Concat(own, restored, []ledger.Transfer{shelved}))
		names, _ := after.List("")
		if _, known := b.Expiry(b.id(late)); !known || b.kept.byID.count != 11 || !slices.Equal(names, []string{"pool"}) {
			t.Fatalf("it has %d transfers, the expiry: %t, and the folders %v", b.kept.byID.count, known, names)
		}
	}
}
