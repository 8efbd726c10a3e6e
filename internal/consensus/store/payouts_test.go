package store_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchmont-pay/larchmont/internal/consensus/consensustest"
	"github.com/larchmont-pay/larchmont/internal/consensus/store"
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
