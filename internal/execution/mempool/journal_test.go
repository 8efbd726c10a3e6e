package mempool

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/platform/disk/disktest"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// journalOf returns a disk whose journal has that many records, each of one transfer.
func journalOf(t *testing.T, records int) vfs.FS {
	t.Helper()
	fs := vfs.NewMem()
	j, err := openJournal(fs, "pool", wire.Hash{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for range records {
		j.append(make([]savedTransfer, 1))
	}
	if err := j.close(); err != nil {
		t.Fatal(err)
	}
	return fs
}

func TestAFailedReadOfTheJournalIsNotTakenForItsEnd(t *testing.T) {
	failing := errorfs.Wrap(journalOf(t, 3), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := openJournal(failing, "pool", wire.Hash{}, func(*record) {}); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
}

func TestDamageToTheJournalCostsOnlyTheRecordsInOneBlock(t *testing.T) {
	const records = 1000
	fs, restored := journalOf(t, records), 0
	size := len(disktest.Read(t, fs, "pool/1.log"))
	disktest.Flip(t, fs, "pool/1.log", 8*(logBlockBytes+20))
	if _, err := openJournal(fs, "pool", wire.Hash{}, func(*record) { restored++ }); err != nil {
		t.Fatal(err)
	}
	if lost := records - restored; lost < 1 || lost > records*logBlockBytes/size+2 {
		t.Fatalf("%d records of %d are lost", lost, records)
	}
}

// The chain checks no signature that the pool vouches for, and `rm engine/*` leaves the journal's folder behind.
func TestAJournalOfAnotherChainVouchesForNoSignature(t *testing.T) {
	for chainID, want := range map[wire.Hash]bool{{1}: true, {2}: false} {
		fs := vfs.NewMem()
		b := newBench(t, 10, fs)
		transfer := b.signed(1, nil)
		if err := errors.Join(b.submit(transfer), b.Close()); err != nil {
			t.Fatal(err)
		}
		config := b.config
		config.ChainID = chainID
		b.open(config, fs)
		if got := b.Verified(b.id(transfer), &transfer.Signature); got != want || (b.Len() == 1) != want {
			t.Errorf("on chain %s it counts as verified: %t, and %d wait", chainID.Short(), got, b.Len())
		}
	}
}
