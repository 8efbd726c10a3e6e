package store_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
	"github.com/larchmont-pay/larchmont/internal/platform/disk"
	"github.com/larchmont-pay/larchmont/protocol/ledger"
)

// beforeTheHandoff starts a chain whose blocks have no payload, and so pay none of its refunds.
func beforeTheHandoff(t *testing.T, s *store.Store, refunds int) *consensustest.Chain {
	owed := make([]ledger.Withdrawal, refunds)
	for i := range owed {
		owed[i].Amount = ledger.Amount(i + 1)
	}
	chain := consensustest.NewNetwork(t, 0, owed...).NewChain(t, s)
	chain.Parent = nil
	return chain
}

func wantRegistry(t *testing.T, fs vfs.FS, chain *consensustest.Chain) {
	t.Helper()
	s := consensustest.OpenStore(t, fs)
	defer s.Close()
	if checkpoint, _ := s.Checkpoint(); checkpoint.State.Root() != chain.Tip().Header.StateRoot {
		t.Fatal("another registry came back")
	}
}

// logMeter counts the bytes that are written to a store's logs.
type logMeter struct {
	vfs.FS
	bytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.Write(p)
}

func (m *logMeter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".log") {
		file = meteredFile{file, &m.bytes}
	}
	return file, err
}

func TestRefundsThatWaitAreNotWrittenAgainAtEachFinalization(t *testing.T) {
	written := func(refunds int) int64 {
		fs := &logMeter{FS: vfs.NewMem()}
		s := consensustest.OpenStore(t, fs)
		chain := beforeTheHandoff(t, s, refunds).GrowFinal(2)
		s.Sync()
		before := fs.bytes.Load()
		chain.GrowFinal(20)
		s.Sync()
		after := fs.bytes.Load()
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
		wantRegistry(t, fs, chain)
		return after - before
	}
	if none, many := written(0), written(8192); none == 0 || many > 2*none {
		t.Errorf("twenty finalizations wrote %d bytes, and %d with no refunds", many, none)
	}
}

func TestAStoreThatKeptPayoutsInItsSummaryIsMigratedWhereverThePowerIsCut(t *testing.T) {
	mem := vfs.NewCrashableMem()
	s := consensustest.OpenStore(t, mem)
	chain := beforeTheHandoff(t, s, 100).GrowFinal(3)
	checkpoint, _ := s.Checkpoint()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(s.Close())
	back := disk.Migration{From: store.Format, To: "consensus/7", Step: func(_ pebble.Reader, b *pebble.Batch, _ []byte) ([]byte, error) {
		must(b.Delete([]byte("rregistry-payouts"), nil))
		return nil, b.Set([]byte("rregistry-summary"), checkpoint.State.Summary(), nil)
	}}
	old, err := disk.Open(disk.Config{Dir: "consensus", FS: mem, Format: back.To, Migrations: []disk.Migration{back}})
	must(err)
	must(old.Close())

	cuts := make(chan vfs.FS, 10_000)
	must(consensustest.OpenStore(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts <- mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, uint64(len(cuts))))})
		}
		return nil
	}))).Close())
	cuts <- mem
	close(cuts)
	for cut := range cuts {
		wantRegistry(t, cut, chain)
	}
}
