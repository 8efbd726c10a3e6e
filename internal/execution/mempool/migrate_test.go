package mempool

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	wal "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/compat"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/wire"
)

// firstRelease returns a disk with the files that 8cc7da15 wrote for a pool of ten: four transfers from
// clients, four from peers, 22 orphans and five expiries.
func firstRelease(t *testing.T) (b *bench, fs *vfs.MemFS, transfers []ledger.Transfer) {
	b, fs = newBench(t, 10, vfs.NewMem()), vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, fs, "testdata/first-release", "old", vfs.CloneSync)
	root, openErr := fs.OpenDir("")
	if err := errors.Join(err, openErr, root.Sync()); err != nil {
		t.Fatal(err)
	}
	for i := range byte(30) {
		transfers = append(transfers, b.signed(i%3, nil))
	}
	b.config.OldDir = "old"
	return b, fs, transfers
}

func TestTheFirstReleasesFilesOpenWholeThroughAPowerCutAtAnyWrite(t *testing.T) {
	b, fs, transfers := firstRelease(t)
	mined := b.many(9, 3)
	b.config.OldMined = slices.Values([]*ledger.Block{b.block(mined...)[0].Block})
	cuts, config := []*vfs.MemFS{fs}, b.config
	b.open(config, cutAtEachWrite(fs, func(after *vfs.MemFS) { cuts = append(cuts, after) }))
	b.kill()
	for _, after := range cuts {
		b.open(config, after)
		b.tick() // The chain has lost that block, so its transfers come off the shelf.
		b.wantFound(slices.Concat(transfers, mined))
		if _, err := after.Stat("old"); err == nil || b.expired.young.count != 5 || b.kept.byID.count != 33 {
			t.Fatalf("it has %d transfers and %d expiries, and of the old folder: %v", b.kept.byID.count, b.expired.young.count, err)
		}
	}
	b.wantMined(transfers)
}

func TestAFailedReadOfTheFirstReleasesFilesIsNotTakenForTheirEnd(t *testing.T) {
	b, fs, transfers := firstRelease(t)
	config := b.config
	config.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".orphans") {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := Open(config, b); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	b.open(config, fs)
	b.wantFound(transfers)
}

// oldJournal returns a file as the first release wrote it, with a record for each transfer.
func (b *bench) oldJournal(transfers []ledger.Transfer) []byte {
	var file bytes.Buffer
	records := wal.NewWriter(&file)
	for _, transfer := range transfers {
		r := compat.JournalRecord{ChainID: b.config.ChainID}
		r.Transfers = slices.Grow(r.Transfers, 1)[:1]
		r.Transfers[0].Transfer = transfer
		if _, err := records.WriteRecord(wire.MustMarshal(&r)); err != nil {
			b.t.Fatal(err)
		}
	}
	if err := records.Close(); err != nil {
		b.t.Fatal(err)
	}
	return file.Bytes()
}

// upgrade starts on a disk that has only that file of the first release.
func (b *bench) upgrade(name string, content []byte) {
	fs := vfs.NewMem()
	err := fs.MkdirAll("old", 0o700)
	file, createErr := fs.Create("old/"+name, vfs.WriteCategoryUnspecified)
	if _, writeErr := file.Write(slices.Clone(content)); errors.Join(err, createErr, writeErr, file.Close()) != nil {
		b.t.Fatal(err, createErr, writeErr)
	}
	b.config.OldDir = "old"
	b.restart(fs)
}

func TestDamageToTheFirstReleasesFilesCostsOnlyTheRecordsInOneBlock(t *testing.T) {
	const records, blockBytes = 1000, 32 << 10
	b := newBench(t, 10, vfs.NewMem())
	whole := b.oldJournal(b.many(1, records))
	for _, name := range []string{"1.log", "1.orphans"} {
		for _, at := range []int{0, 20, blockBytes - 20, blockBytes, blockBytes + 20, 3*blockBytes + 5, len(whole) - 1} {
			damaged := slices.Clone(whole)
			damaged[at] ^= 1
			b.upgrade(name, damaged)
			if lost := records - b.kept.byID.count; lost < 1 || lost > records*blockBytes/len(whole)+2 {
				t.Errorf("with a bit flipped in byte %d of %s, %d records of %d are lost", at, name, lost, records)
			}
		}
	}
}

func TestAFirstReleasesJournalOfAnotherChainVouchesForNoSignature(t *testing.T) {
	for _, other := range []byte{0, 1} {
		b := newBench(t, 10, vfs.NewMem())
		transfer := b.signed(1, nil)
		journal := b.oldJournal([]ledger.Transfer{transfer})
		b.config.ChainID[0] += other
		b.upgrade("1.log", journal)
		if got := b.Verified(b.id(transfer), &transfer.Signature); got != (other == 0) || b.Len() != 1-int(other) {
			t.Errorf("on chain %s it counts as verified: %t, and %d wait", b.config.ChainID.Short(), got, b.Len())
		}
	}
}

func FuzzAnyJournalOfTheFirstReleaseOpens(f *testing.F) {
	for _, name := range []string{"1.log", "1.orphans"} {
		whole, err := os.ReadFile("testdata/first-release/" + name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(whole)
		f.Add(whole[:len(whole)-9])
	}
	f.Fuzz(func(t *testing.T, journal []byte) { newBench(t, 10, vfs.NewMem()).upgrade("1.log", journal) })
}
